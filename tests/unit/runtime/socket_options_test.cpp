#include "runtime/tcp/socket_options.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "runtime/tcp/socket.h"

namespace dcfs::tcp {
namespace {

Result<SocketOptions> parse_socket_option(const std::string& key, const std::string& value) {
  ConfigValues values;
  values.set(key, {value});
  SocketOptions options = parse_socket_options(values);
  DCFS_RETURN_IF_ERROR(values.get_status());
  return options;
}

TEST(SocketOptionsTest, InvalidValuesAreNamed) {
  EXPECT_EQ(parse_socket_option("bulk_dscp", "63")->bulk_dscp, 63);
  EXPECT_THAT(parse_socket_option("bulk_dscp", "64").get_status().get_message(),
              testing::AllOf(testing::HasSubstr("bulk_dscp"), testing::HasSubstr("64 is above the maximum of 63")));
  EXPECT_THAT(parse_socket_option("congestion_control", "unknown").get_status().get_message(),
              testing::HasSubstr("does not offer \"unknown\""));
}

TEST(SocketOptionsTest, ASocketHasTheAlgorithmAndTheDscpOfItsClass) {
  EventLoop loop("test");
  loop.run_function([] {
    // Every kernel offers this algorithm to every process.
    const SocketOptions options = *parse_socket_option("congestion_control", "reno");
    SocketAddress address{.length = sizeof(sockaddr_in)};
    reinterpret_cast<sockaddr_in&>(address.storage) = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    const std::unique_ptr<Socket> socket = *Socket::listen(address, options);
    std::array<char, 16> algorithm{};
    socklen_t size = algorithm.size();
    ASSERT_EQ(getsockopt(socket->get_descriptor(), IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), &size), 0);
    EXPECT_STREQ(algorithm.data(), "reno");

    std::vector<int> dscps;
    for (size_t index = 0; index < kTrafficClassCount; ++index) {
      socket->set_priority(static_cast<TrafficClass>(index), options);
      int type_of_service = 0;
      size = sizeof(type_of_service);
      ASSERT_EQ(getsockopt(socket->get_descriptor(), IPPROTO_IP, IP_TOS, &type_of_service, &size), 0);
      dscps.push_back(type_of_service >> 2);
    }
    EXPECT_THAT(dscps, testing::ElementsAre(18, 0, 8, 8, 8, 8, 8));
  });
}

}  // namespace
}  // namespace dcfs::tcp
