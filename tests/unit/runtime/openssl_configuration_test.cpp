#include <fmt/format.h>
#include <gtest/gtest.h>
#include <openssl/conf.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <fstream>

#include "runtime/rpc/credentials.h"

namespace dcfs {
namespace {

TEST(OpensslConfigurationTest, ACredentialIgnoresTheOptionKtls) {
  const auto directory = std::filesystem::temp_directory_path() / fmt::format("dcfs-openssl-test-{}", ::getpid());
  ASSERT_TRUE(generate_credentials(directory).is_ok());
  std::ofstream(directory / "openssl.cnf") << "openssl_conf = modules\n[modules]\nssl_conf = contexts\n"
                                              "[contexts]\nsystem_default = defaults\n[defaults]\nOptions = KTLS\n";
  ASSERT_EQ(OPENSSL_init_ssl(OPENSSL_INIT_LOAD_CONFIG, nullptr), 1);
  ASSERT_EQ(CONF_modules_load_file((directory / "openssl.cnf").c_str(), nullptr, 0), 1);
  const std::shared_ptr<SSL_CTX> default_context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  EXPECT_NE(SSL_CTX_get_options(default_context.get()) & SSL_OP_ENABLE_KTLS, 0);
  EXPECT_EQ(SSL_CTX_get_options(Credential::load(directory / "client.pem")->get_tls_context()) & SSL_OP_ENABLE_KTLS, 0);
  CONF_modules_finish();
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace dcfs
