#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <fstream>
#include <semaphore>
#include <thread>

#include "common/files.h"
#include "runtime/rpc/endpoint_pool.h"
#include "runtime/tcp/record_connection.h"
#include "runtime/tcp/tcp_connection.h"
#include "runtime/tcp/tls_stream.h"
#include "runtime/tcp/wire_format.h"
#include "support/echo_method.h"

namespace dcfs::tcp {
namespace {

using testing::HasSubstr;

constexpr int kFirstPort = 10000;
constexpr int kPortCount = 400;

struct Node {
  Node(const Credential& credential, bool encrypt_piece_traffic)
      : transport(create_tcp_transport(credential, encrypt_piece_traffic)) {}

  std::unique_ptr<Transport> transport;
  RpcEndpoint endpoint{*transport};
  RpcService service{endpoint};
};

class TcpTransportTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(generate_credentials(directory_).is_ok());
    ASSERT_TRUE(generate_credentials(directory_ / "foreign").is_ok());
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  Credential load(const std::string& name) { return *Credential::load(directory_ / (name + ".pem")); }

  // Listens on a free loopback port and stores it in address_.
  std::unique_ptr<Node> start_server(const std::string& name = "server", bool encrypt_piece_traffic = false,
                                     Role minimum_role = Role::kClient) {
    auto server = std::make_unique<Node>(load(name), encrypt_piece_traffic);
    server->service.add_method<Echo>(minimum_role, Echo::handle_request);
    for (int offset = 0; offset < kPortCount; ++offset) {
      address_ = fmt::format("127.0.0.1:{}", kFirstPort + (getpid() + offset) % kPortCount);
      if (server->endpoint.listen(address_).is_ok()) return server;
    }
    fail_check("no free port");
  }

  Task<Status> call(Node& client, TrafficClass traffic_class = TrafficClass::kControl, size_t payload_size = 0) {
    const Buffer payload = Buffer::allocate(payload_size);
    for (size_t offset = 0; offset < payload_size; offset += 61) {
      std::fill_n(payload.data() + offset, std::min<size_t>(61, payload_size - offset), get_random()());
    }
    const size_t split = payload_size / 3;
    const BufferChain chain = {payload.slice(0, split), Buffer(), payload.slice(split, payload_size - split)};
    const std::string text(payload_size % 50'000, 'x');
    DCFS_CO_ASSIGN_OR_RETURN(const auto reply, co_await client.endpoint.call_with_payload<Echo>(
                                                   address_, Echo::make_request(text), chain, {1min, traffic_class}));
    EXPECT_TRUE(reply.response.value() == text && reply.payload.get_string_view() == payload.get_string_view());
    EXPECT_TRUE(payload_size < kBlockSize || reinterpret_cast<uintptr_t>(reply.payload.data()) % kBlockSize == 0);
    co_return Status();
  }

  Task<Status> call_as(std::string name) {
    Node client(load(name), false);
    co_return co_await call(client);
  }

  Task<std::unique_ptr<Socket>> connect_socket() {
    co_return *co_await Socket::connect(*resolve_address_blocking(address_));
  }

  // Returns the stream after the exchange of hellos, and stores the server's in server_hello_.
  Task<Result<std::unique_ptr<TlsStream>>> connect_tls(Credential credential, std::array<uint8_t, kHelloSize> hello) {
    auto stream = std::make_unique<TlsStream>(co_await connect_socket(), credential, TlsStream::Side::kConnecting);
    HandshakeScheduler handshakes;
    DCFS_CO_RETURN_IF_ERROR(co_await stream->run_handshake(handshakes, {}));
    DCFS_CO_RETURN_IF_ERROR(co_await stream->write_all({Buffer::copy_from(hello)}));
    DCFS_CO_RETURN_IF_ERROR(co_await stream->read_some(hello, {}));
    server_hello_ = *decode_hello(hello);
    co_return std::move(stream);
  }

  static Task<> wait_for_close(ByteStream& stream) {
    std::array<uint8_t, 256> bytes;
    while ((co_await stream.read_some(bytes, {})).is_ok()) {
    }
  }

  std::filesystem::path directory_ = testing::TempDir() + fmt::format("dcfs-tcp-test-{}", getpid());
  Address address_;
  Hello server_hello_;
  EventLoop loop_{"test"};
};

TEST_F(TcpTransportTest, TlsStreamsUpdateTheirKeysWhileBothSend) {
  constexpr size_t kRecordCount = 100;
  constexpr size_t kRecordsPerKey = 1;
  const Credential credential = load("server");
  size_t update_count = 0;
  SSL_CTX_set_msg_callback_arg(credential.get_tls_context(), &update_count);
  SSL_CTX_set_msg_callback(
      credential.get_tls_context(), [](int is_sent, int, int type, const void* message, size_t, SSL*, void* count) {
        if (is_sent == 0 && type == SSL3_RT_HANDSHAKE && *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE) {
          ++*static_cast<size_t*>(count);
        }
      });
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  const Buffer data = Buffer::allocate_zeroed(kRecordCount * SSL3_RT_MAX_PLAIN_LENGTH);
  const auto run_peer = [&](int descriptor, TlsStream::Side side) -> Task<> {
    TlsStream stream(std::make_unique<Socket>(descriptor), credential, side, kRecordsPerKey);
    HandshakeScheduler handshakes;
    EXPECT_TRUE((co_await stream.run_handshake(handshakes, {})).is_ok());
    stream.enable_read_ahead();
    TaskScope sender;
    sender.spawn([&]() -> Task<> { EXPECT_TRUE((co_await stream.write_all({data})).is_ok()); });
    const Buffer received = Buffer::allocate(data.size());
    for (size_t offset = 0; offset < data.size();) {
      offset += *co_await stream.read_some(received.get_span().subspan(offset), {});
    }
    EXPECT_TRUE(received.get_string_view() == data.get_string_view());
    co_await sender.join();
  };
  EventLoop("test").run_task([&]() -> Task<> {
    TaskScope peers;
    peers.spawn(run_peer(descriptors[0], TlsStream::Side::kConnecting));
    peers.spawn(run_peer(descriptors[1], TlsStream::Side::kAccepting));
    co_await peers.join();
  });
  EXPECT_EQ(update_count, 2 * kRecordCount / kRecordsPerKey);
}

TEST_F(TcpTransportTest, ConcurrentPayloadsOfAllSizesArriveIntact) {
  loop_.run_task([&]() -> Task<> {
    const auto server = start_server();
    Node client(load("client"), false);
    std::vector<Task<Status>> calls;
    for (const TrafficClass traffic_class : {TrafficClass::kControl, TrafficClass::kClientWrite}) {
      calls.push_back(call(client, traffic_class, kMaxPayloadSize));
      for (size_t index = 0; index < 1000; ++index) {
        calls.push_back(call(client, traffic_class, index * 7919 % (size_t{1} << index % 20)));
      }
    }
    for (const Status& status : co_await when_all(std::move(calls))) EXPECT_EQ(status.to_string(), "ok");
  });
}

class ReferencedPayloadTest : public TcpTransportTest {
 protected:
  static constexpr size_t kPayloadSize = 256 * kKiB;

  // Runs `test(sender, receiver)` on the two ends of a connection without TLS.
  void run_with_connection(auto test) {
    loop_.run_task([&]() -> Task<> {
      const auto client_transport = create_tcp_transport(load("client"), false);
      const auto server_transport = create_tcp_transport(load("server"), false);
      std::ignore = start_server();  // Finds a free port.
      std::unique_ptr<Connection> sender;
      const auto listener = server_transport->listen(address_, [&](auto accepted) { sender = std::move(accepted); });
      const auto receiver = *co_await client_transport->connect(address_, TrafficClass::kClientRead);
      while (!sender) co_await yield_now();
      co_await test(sender, *receiver);
    });
  }

  static Task<> send_payload(Connection& connection, Buffer payload) {
    std::vector<Frame> frames{{.call_id = 1, .payload = {std::move(payload)}}};
    EXPECT_TRUE((co_await connection.send(std::move(frames))).is_ok());
  }
};

TEST_F(ReferencedPayloadTest, StaysIntactUntilThePeerHasReadIt) {
  for (const bool is_sender_closed : {false, true}) {
    run_with_connection([&](std::unique_ptr<Connection>& sender, Connection& receiver) -> Task<> {
      // The receiver's window grows until a whole payload can wait in its socket.
      TaskScope scope;
      scope.spawn(send_payload(*sender, Buffer::allocate_zeroed(kMaxPayloadSize)));
      EXPECT_TRUE((co_await receiver.receive()).is_ok());
      co_await scope.join();

      co_await send_payload(*sender, Buffer::allocate_zeroed(kPayloadSize));
      if (is_sender_closed) sender.reset();
      std::vector<Buffer> later_buffers(4 * kMaxPayloadSize / kPayloadSize);
      for (Buffer& buffer : later_buffers) std::ranges::fill((buffer = Buffer::allocate(kPayloadSize)).get_span(), 1);
      const Result<Frame> frame = co_await receiver.receive();
      if (frame.is_ok()) {
        EXPECT_EQ(std::ranges::count(frame->payload.front().get_span(), 0), kPayloadSize);
      } else {
        EXPECT_TRUE(is_sender_closed);
      }
    });
  }
}

TEST_F(ReferencedPayloadTest, IsReleasedAlthoughThePeerSendsNoMessage) {
  run_with_connection([&](std::unique_ptr<Connection>& sender, Connection& receiver) -> Task<> {
    const auto bytes = std::make_shared<std::vector<uint8_t>>(kPayloadSize);
    co_await send_payload(*sender, {{bytes, bytes->data()}, kPayloadSize});
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      const Result<Frame> frame = co_await sender->receive();
      ADD_FAILURE() << "receive() returned " << frame.get_status().to_string();
    });
    co_await sleep_for(10ms);
    EXPECT_GT(bytes.use_count(), 1);

    EXPECT_TRUE((co_await receiver.receive()).is_ok());
    for (const TimePoint deadline = get_deadline(1min); bytes.use_count() > 1 && get_time() < deadline;) {
      co_await sleep_for(1ms);
    }
    EXPECT_EQ(bytes.use_count(), 1);
  });
}

TEST_F(TcpTransportTest, PoolGrowsOnlyWhileItIsBusyAndMayGrow) {
  const Credential credential = load("client");
  std::optional<Node> client;
  loop_.run_function([&] { client.emplace(credential, false); });
  const auto count_used_threads = [&](double min_utilization, bool may_grow) {
    EndpointPool pool(7, client->endpoint, [&] { return create_tcp_transport(credential, false); },
                      {.sample_interval = 1us, .min_utilization = min_utilization});
    return loop_.run_task([&]() -> Task<size_t> {
      pool.set_may_grow(may_grow);
      const auto get_executor = [](RpcEndpoint&) -> Task<Executor*> { co_return &Executor::get_current(); };
      std::set<Executor*> executors;
      for (uint64_t affinity = 0; affinity < 50; ++affinity)
        executors.insert(co_await pool.run<Executor*>(affinity, get_executor));
      co_return executors.size();
    });
  };
  EXPECT_EQ(count_used_threads(/*min_utilization=*/100, /*may_grow=*/true), 3);
  EXPECT_EQ(count_used_threads(/*min_utilization=*/0, /*may_grow=*/false), 3);
  EXPECT_EQ(count_used_threads(/*min_utilization=*/0, /*may_grow=*/true), 7);
  loop_.run_function([&] { client.reset(); });
}

TEST_F(TcpTransportTest, PoolRunsCallsOnItsThreadsAndCancelsThem) {
  const Credential credential = load("client");
  std::optional<Node> client;
  loop_.run_function([&] { client.emplace(credential, false); });
  EndpointPool pool(2, client->endpoint, [&] { return create_tcp_transport(credential, false); });
  loop_.run_function([&] { client.reset(); });
  loop_.run_task([&]() -> Task<> {
    const auto server = start_server();
    const auto call_echo = [address = address_, caller = &loop_](RpcEndpoint& endpoint) -> Task<Status> {
      EXPECT_NE(&Executor::get_current(), caller);
      co_return (co_await endpoint.call<Echo>(address, {})).get_status();
    };
    std::vector<Task<Status>> calls;
    calls.reserve(100);
    while (calls.size() < 100) calls.push_back(pool.run<Status>(calls.size(), call_echo));
    for (const Status& status : co_await when_all(std::move(calls))) EXPECT_EQ(status.to_string(), "ok");

    const auto resource = std::make_shared<int>();
    Task<bool> endless = pool.run<bool>(0, [resource](RpcEndpoint&) -> Task<bool> {
      co_await sleep_for(1h);
      co_return true;
    });
    EXPECT_FALSE(co_await run_with_deadline(std::move(endless), get_deadline(10ms)));
    for (const TimePoint deadline = get_deadline(1min); resource.use_count() > 1 && get_time() < deadline;) {
      co_await sleep_for(1ms);
    }
    EXPECT_EQ(resource.use_count(), 1);
  });
}

TEST_F(TcpTransportTest, EitherSideCanRequireEncryption) {
  loop_.run_task([&]() -> Task<> {
    for (const bool server_encrypts : {false, true}) {
      const auto server = start_server("server", server_encrypts);
      Node client(load("client"), !server_encrypts);
      EXPECT_TRUE((co_await call(client, TrafficClass::kClientRead, 100'000)).is_ok());
      EXPECT_TRUE((co_await connect_tls(load("client"), encode_hello({TrafficClass::kClientRead, false}))).is_ok());
      EXPECT_EQ(server_hello_.requires_encryption, server_encrypts);
      EXPECT_TRUE((co_await connect_tls(load("client"), encode_hello({TrafficClass::kControl, false}))).is_ok());
      EXPECT_TRUE(server_hello_.requires_encryption);
    }
  });
}

TEST_F(TcpTransportTest, AListenerUsesRecordsExactlyIfTheCallerOffersThem) {
  loop_.run_task([&]() -> Task<> {
    const auto server = start_server();
    std::set<RecordCipher::Secret> distinct_secrets;
    for (const bool offers_records : {false, true}) {
      for (const bool uses_records : {false, true}) {
        auto stream = *co_await connect_tls(load("client"), encode_hello({.offers_records = offers_records}));
        EXPECT_EQ(server_hello_.offers_records, offers_records);
        const RecordSecrets secrets = stream->export_record_secrets();
        distinct_secrets.insert({secrets.sending, secrets.receiving});
        std::unique_ptr<Connection> connection;
        if (uses_records) {
          connection = std::make_unique<RecordConnection>(stream->release_socket(), secrets, Role::kServer,
                                                          TrafficClass::kControl);
        } else {
          connection = std::make_unique<TcpConnection>(std::move(stream), Role::kServer, TrafficClass::kControl);
        }
        // The message is longer than any TLS record that its ciphertext could seem to start.
        std::vector<Frame> frames{{.call_id = 1, .message = std::string(70'000, 'm')}};
        std::ignore = co_await connection->send(std::move(frames));
        EXPECT_EQ((co_await connection->receive()).is_ok(), uses_records == offers_records);
      }
    }
    EXPECT_EQ(distinct_secrets.size(), 8);
  });
}

TEST_F(TcpTransportTest, CertificateDeterminesTheRole) {
  loop_.run_task([&]() -> Task<> {
    auto server = start_server("server", false, Role::kAdministrator);
    EXPECT_EQ((co_await call_as("client")).get_code(), ErrorCode::kPermissionDenied);
    EXPECT_TRUE((co_await call_as("administrator")).is_ok());
    EXPECT_TRUE((co_await call_as("server")).is_ok());
    server = start_server("administrator");
    EXPECT_THAT((co_await call_as("client")).to_string(), HasSubstr("expected the server role"));
  });
}

TEST_F(TcpTransportTest, ATicketReplacesTheCertificateAtEveryServerAndKeepsItsRole) {
  loop_.run_task([&]() -> Task<> {
    for (const std::string name : {"client", "administrator", "server"}) {
      const Credential credential = load(name);
      Node client(credential, true);
      auto server = start_server();
      if (name != "server") EXPECT_TRUE((co_await call(client)).is_ok());
      SSL_CTX_set_cert_cb(credential.get_tls_context(), [](SSL*, void*) { return 0; }, nullptr);
      server = start_server("server", true, Role::kAdministrator);
      EXPECT_THAT((co_await call(client)).to_string(),
                  HasSubstr(name == "client" ? "the caller has the client role" : "ok"));
    }
  });
}

TEST_F(TcpTransportTest, AnAlteredTicketIsRejected) {
  loop_.run_task([&]() -> Task<> {
    const auto server = start_server();
    const Credential credential = load("client");
    const auto transport = create_tcp_transport(credential, true);
    EXPECT_TRUE((co_await transport->connect(address_, TrafficClass::kControl)).is_ok());
    SSL_CTX_set_cert_cb(credential.get_tls_context(), [](SSL*, void*) { return 0; }, nullptr);
    const SessionTicket ticket = credential.get_ticket_cache().get_ticket().value();
    for (size_t offset = 0; offset <= sizeof(ticket); ++offset) {
      SessionTicket altered = ticket;
      if (offset < sizeof(ticket)) ++reinterpret_cast<uint8_t*>(&altered)[offset];
      credential.get_ticket_cache().set_ticket(altered);
      EXPECT_EQ((co_await transport->connect(address_, TrafficClass::kControl)).is_ok(), offset == sizeof(ticket))
          << offset;
    }
  });
}

TEST_F(TcpTransportTest, ATicketIsPrivateToItsHolderAndAuthenticatesOnlyTheClustersServers) {
  loop_.run_task([&]() -> Task<> {
    auto server = start_server();
    const std::array credentials{load("client"), load("client")};
    Node client(credentials[0], true);
    Node other_client(credentials[1], true);
    EXPECT_TRUE((co_await call(client)).is_ok() && (co_await call(other_client)).is_ok());
    EXPECT_NE(credentials[0].get_ticket_cache().get_ticket().value().key,
              credentials[1].get_ticket_cache().get_ticket().value().key);
    for (const std::string name : {"client", "administrator", "foreign/server"}) {
      server = start_server(name);
      EXPECT_EQ((co_await client.transport->connect(address_, TrafficClass::kControl)).get_code(),
                ErrorCode::kPermissionDenied)
          << name;
    }
  });
}

TEST_F(TcpTransportTest, ForeignOrMissingCertificateIsRejected) {
  loop_.run_task([&]() -> Task<> {
    const auto server = start_server();
    const Status status = co_await call_as("foreign/server");
    EXPECT_EQ(status.get_code(), ErrorCode::kPermissionDenied);
    EXPECT_THAT(status.get_message(), HasSubstr("another cluster"));

    // These clients do not check the server, so only the server's own check can stop them.
    const Credential foreign = load("foreign/server");
    SSL_CTX_set_verify(foreign.get_tls_context(), SSL_VERIFY_NONE, nullptr);
    EXPECT_FALSE((co_await connect_tls(foreign, encode_hello({}))).is_ok());
    const auto clear_certificate = [](SSL* session, void*) { return SSL_certs_clear(session), 1; };
    SSL_CTX_set_cert_cb(foreign.get_tls_context(), clear_certificate, nullptr);
    EXPECT_FALSE((co_await connect_tls(foreign, encode_hello({}))).is_ok());
    EXPECT_TRUE((co_await call_as("client")).is_ok());
  });
}

TEST_F(TcpTransportTest, InvalidBytesAndSilenceCloseOnlyTheirConnection) {
  loop_.run_task([&]() -> Task<> {
    const auto server = start_server();
    const auto silent = co_await connect_socket();
    const BufferChain garbage = {Buffer::copy_from(std::string(1000, 'g'))};
    const auto unauthenticated = co_await connect_socket();
    EXPECT_TRUE((co_await unauthenticated->write_all(garbage)).is_ok());
    co_await wait_for_close(*unauthenticated);

    Frame oversized;
    append_zeros(oversized.payload, kMaxPayloadSize + 1);
    for (const Buffer& bytes : BufferChain{garbage.front(), encode_frames({oversized}).front()}) {
      const auto stream = *co_await connect_tls(load("client"), encode_hello({}));
      EXPECT_TRUE((co_await stream->write_all({bytes})).is_ok());
      co_await wait_for_close(*stream);
    }
    auto newer_hello = encode_hello({});
    newer_hello[4] = kWireVersion + 1;
    co_await wait_for_close(**co_await connect_tls(load("client"), newer_hello));

    EXPECT_TRUE((co_await call_as("client")).is_ok());
    co_await wait_for_close(*silent);
  });
}

TEST_F(TcpTransportTest, AnAcceptProbeNeedsMoreThanTheKernelsBacklog) {
  loop_.run_task([&]() -> Task<> {
    auto server = start_server();
    Node client(load("client"), false);
    EXPECT_TRUE(co_await client.endpoint.probe_accept(address_));
    server.reset();
    EXPECT_FALSE(co_await client.endpoint.probe_accept(address_));
    const auto backlog = Socket::listen(*resolve_address_blocking(address_));
    EXPECT_NE(co_await run_with_deadline(client.endpoint.probe_accept(address_), get_deadline(200ms)), true);
  });
}

TEST_F(TcpTransportTest, RestartedServerIsReachedAgain) {
  loop_.run_task([&]() -> Task<> {
    auto server = start_server();
    Node client(load("client"), false);
    EXPECT_TRUE((co_await call(client)).is_ok());
    server.reset();
    EXPECT_EQ((co_await call(client, TrafficClass::kControl, kMiB)).get_code(), ErrorCode::kUnreachable);
    EXPECT_THAT((co_await call(client)).get_message(), HasSubstr("refused"));
    server = start_server();
    address_ = "localhost" + address_.substr(address_.find(':'));
    EXPECT_TRUE((co_await call(client)).is_ok());
  });
}

TEST_F(TcpTransportTest, ABusyThreadRunsManyHandshakeStepsPerTurn) {
  constexpr size_t kConnectionCount = 200;
  loop_.run_task([&]() -> Task<> {
    const auto server = start_server();
    const auto transport = create_tcp_transport(load("client"), false);
    size_t turn_count = 0;
    TaskScope other_work;
    other_work.spawn([&]() -> Task<> {
      for (; true; ++turn_count) {
        std::this_thread::sleep_for(100ms);
        co_await yield_now();
      }
    });
    std::vector<Task<Result<std::unique_ptr<Connection>>>> attempts;
    while (attempts.size() < kConnectionCount) attempts.push_back(transport->connect(address_, TrafficClass::kControl));
    for (const auto& result : co_await when_all(std::move(attempts))) EXPECT_EQ(result.get_status().to_string(), "ok");
    // Each side has two steps per handshake.
    EXPECT_LT(turn_count, kConnectionCount);
  });
}

TEST_F(TcpTransportTest, CallsLeaveAConnectionThatLosesAllPackets) {
  const auto drop_packets_of_open_connections = [] {
    sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program{1, &drop};
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int descriptor = std::stoi(entry.path().filename());
      sockaddr peer{};
      socklen_t size = sizeof(peer);
      if (getpeername(descriptor, &peer, &size) != 0 || peer.sa_family != AF_INET) continue;
      EXPECT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
    }
  };
  loop_.run_task([&]() -> Task<> {
    const auto server = start_server();
    Node client(load("client"), false);
    EXPECT_TRUE((co_await call(client)).is_ok());
    drop_packets_of_open_connections();
    EXPECT_THAT((co_await call(client)).get_message(), HasSubstr("the connection was replaced"));
    EXPECT_TRUE((co_await call(client)).is_ok());
  });
}

TEST_F(TcpTransportTest, AKnownHostResolvesWhileLookupsFailOrHang) {
  const auto answer = std::make_shared<Result<SocketAddress>>(look_up_host("127.0.0.2"));
  const auto answer_permits = std::make_shared<std::counting_semaphore<>>(4);
  loop_.run_task([&]() -> Task<> {
    AddressResolver resolver([=](const std::string&) {
      answer_permits->acquire();
      return *answer;
    });
    const auto resolves_to = [&](Address address, Address expected) -> Task<bool> {
      const SocketAddress result = *co_await resolver.resolve_address(address);
      co_return std::memcmp(result.get_pointer(), resolve_address_blocking(expected)->get_pointer(), result.length) ==
          0;
    };
    EXPECT_TRUE(co_await resolves_to("known.test:1", "127.0.0.2:1"));
    *answer = Status(ErrorCode::kUnreachable, "no name server");
    EXPECT_EQ((co_await resolver.resolve_address("new.test:1")).get_status().get_message(), "no name server");
    // The first two lookups fail, and the others hang.
    for (int index = 0; index < 5; ++index) EXPECT_TRUE(co_await resolves_to("known.test:2", "127.0.0.2:2"));
  });
  answer_permits->release();
}

TEST_F(TcpTransportTest, TheDescriptorLimitIsRaisedAndNamedInErrors) {
  loop_.run_task([&]() -> Task<> {
    const auto server = start_server();
    const Credential credential = load("client");
    Node client(credential, false);
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = 3;
    setrlimit(RLIMIT_NOFILE, &limit);
    EXPECT_THAT((co_await call(client)).get_message(), HasSubstr("its limit of 3 open files"));
    Node later_client(credential, false);
    EXPECT_TRUE((co_await call(later_client)).is_ok());
  });
}

TEST_F(TcpTransportTest, ClientsCannotTakeTheLastDescriptors) {
  loop_.run_task([&]() -> Task<> {
    const auto server = start_server();
    Node client(load("client"), false);
    Node peer(load("server"), false);
    rlimit original_limit{};
    getrlimit(RLIMIT_NOFILE, &original_limit);
    const rlimit limit{512, original_limit.rlim_max};
    setrlimit(RLIMIT_NOFILE, &limit);
    std::vector<int> descriptors;
    while (descriptors.empty() || descriptors.back() < 400) descriptors.push_back(dup(STDERR_FILENO));
    EXPECT_EQ((co_await call(client)).get_code(), ErrorCode::kUnreachable);
    EXPECT_TRUE((co_await call(peer)).is_ok());
    for (const int descriptor : descriptors) close(descriptor);
    setrlimit(RLIMIT_NOFILE, &original_limit);
    EXPECT_TRUE((co_await call_as("client")).is_ok());
  });
}

TEST_F(TcpTransportTest, ListenErrorsNameTheAddress) {
  loop_.run_function([&] {
    const auto server = start_server();
    for (const Address& address : std::vector<Address>{address_, "127.0.0.1", "127.0.0.1:65536", ":10000"}) {
      EXPECT_THAT(server->endpoint.listen(address).get_message(), HasSubstr(address));
    }
  });
}

TEST_F(TcpTransportTest, CredentialFilesArePrivateAndValidated) {
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(directory_ / "server.pem").permissions(), perms::owner_read | perms::owner_write);
  EXPECT_EQ(generate_credentials(directory_).get_code(), ErrorCode::kAlreadyExists);
  EXPECT_THAT(load("client").get_cluster_id(), testing::MatchesRegex("[0-9a-f]{32}"));
  EXPECT_EQ(load("client").get_cluster_id(), load("server").get_cluster_id());
  EXPECT_NE(load("client").get_cluster_id(), load("foreign/client").get_cluster_id());
  EXPECT_EQ(Credential::load(directory_ / "absent.pem").get_code(), ErrorCode::kNotFound);

  const auto read_file = [&](const std::string& name) {
    std::ifstream file(directory_ / name);
    return std::string(std::istreambuf_iterator(file), {});
  };
  const std::string own = read_file("client.pem");
  const std::string foreign = read_file("foreign/client.pem");
  const size_t certificate_offset = own.find("-----BEGIN CERTIFICATE");
  const size_t authority_offset = own.rfind("-----BEGIN CERTIFICATE");
  for (const std::string& contents : {std::string(), std::string("text"), own.substr(0, authority_offset),
                                      own.substr(0, certificate_offset) + foreign.substr(certificate_offset),
                                      own.substr(0, authority_offset) + foreign.substr(authority_offset)}) {
    std::ofstream(directory_ / "invalid.pem") << contents;
    EXPECT_THAT(Credential::load(directory_ / "invalid.pem").get_status().get_message(), HasSubstr("invalid.pem"));
  }
}

}  // namespace
}  // namespace dcfs::tcp
