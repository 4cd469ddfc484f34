#pragma once

#include <memory>
#include <string>

#include "monitor/poller.h"

struct mg_context;

namespace dcfs::monitor {

// Serves the status page and /metrics on its own threads. Requests read what the poller has, and never reach a server.
class HttpServer {
 public:
  // `poller` must outlive the server.
  static Result<std::unique_ptr<HttpServer>> start(const std::string& listen_address, const Poller& poller);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  ~HttpServer();

 private:
  explicit HttpServer(mg_context* context) : context_(context) {}

  mg_context* const context_;
};

}  // namespace dcfs::monitor
