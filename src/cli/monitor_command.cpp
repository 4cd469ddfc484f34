#include "cli/command.h"
#include "cli/stop_signals.h"
#include "monitor/http_server.h"

namespace dcfs {
namespace {

Status run_monitor(const std::filesystem::path& config_path, const std::string& listen_address) {
  configure_logging(LogLevel::kInfo);
  const StopSignals stop_signals;
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kClient));
  const monitor::Poller poller(*client);
  DCFS_ASSIGN_OR_RETURN(const auto server, monitor::HttpServer::start(listen_address, poller));
  DCFS_LOG_INFO("serving the status page at http://{0}/ and the metrics at http://{0}/metrics", listen_address);
  stop_signals.wait();
  return {};
}

}  // namespace

void add_monitor_command(CLI::App& app) {
  const auto listen_address = std::make_shared<std::string>("127.0.0.1:9470");
  add_client_command(app, "monitor", "Serve the status page and the Prometheus metrics",
                     [listen_address](const auto& path) { return run_monitor(path, *listen_address); })
      .add_option("--listen", *listen_address, "The address to listen on. Requests are not authenticated.")
      ->type_name("HOST:PORT")
      ->capture_default_str();
}

}  // namespace dcfs
