#include "monitor/http_server.h"

#include <civetweb.h>

#include <charconv>

#include "cluster/address.h"
#include "monitor/metrics.h"
#include "monitor/page_state.h"

namespace dcfs::monitor {
namespace {

constexpr std::string_view kPageHtml =
#include "monitor/page/index.html.inc"
    ;
constexpr std::string_view kPageStyle =
#include "monitor/page/page.css.inc"
    ;
constexpr std::string_view kPageScript =
#include "monitor/page/page.js.inc"
    ;

struct HttpResponse {
  int status_code = 200;
  std::string_view content_type = "text/plain";
  std::string body;
};

// The query string is empty, or the time of the last sample that the page has, in milliseconds.
HttpResponse get_page_state(const Poller& poller, std::string_view query) {
  int64_t time_ms = 0;
  const auto [end, error] = std::from_chars(query.begin(), query.end(), time_ms);
  if ((!query.empty() && error != std::errc()) || end != query.end() || time_ms < 0 ||
      time_ms > Duration::max() / 1ms) {
    return {.status_code = 400, .body = "The query must be a time in milliseconds.\n"};
  }
  return {.content_type = "application/json", .body = format_page_state(poller, time_ms * 1ms)};
}

// The series take 15 times the memory of their text, and the allocator keeps that for each thread that has built them.
HttpResponse get_metrics(const Poller& poller) {
  HttpResponse response{.content_type = "text/plain; version=0.0.4"};
  poller.run_function([&] { response.body = format_metrics(poller); });
  return response;
}

HttpResponse route_request(const Poller& poller, const mg_request_info& request) {
  const std::string_view method = request.request_method;
  if (method != "GET" && method != "HEAD") return {.status_code = 405, .body = "The monitor is read-only.\n"};
  const std::string_view path = request.local_uri;
  if (path == "/") return {.content_type = "text/html", .body = std::string(kPageHtml)};
  if (path == "/page.css") return {.content_type = "text/css", .body = std::string(kPageStyle)};
  if (path == "/page.js") return {.content_type = "text/javascript", .body = std::string(kPageScript)};
  if (path == "/state") return get_page_state(poller, request.query_string != nullptr ? request.query_string : "");
  if (path == "/metrics") return get_metrics(poller);
  return {.status_code = 404, .body = "The monitor serves / and /metrics.\n"};
}

int handle_request(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  const HttpResponse response = route_request(*static_cast<const Poller*>(request.user_data), request);
  std::string message = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}; charset=utf-8\r\nContent-Length: {}\r\nAllow: GET, HEAD\r\n"
      "Cache-Control: no-store\r\nContent-Security-Policy: default-src 'self'; img-src data:\r\n"
      "X-Content-Type-Options: nosniff\r\nConnection: close\r\n\r\n",
      response.status_code, mg_get_response_code_text(connection, response.status_code), response.content_type,
      response.body.size());
  if (std::string_view(request.request_method) != "HEAD") message += response.body;
  mg_write(connection, message.data(), message.size());
  return response.status_code;
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(const std::string& listen_address, const Poller& poller) {
  DCFS_RETURN_IF_ERROR(parse_address(listen_address).get_status().add_context("--listen"));
  auto options = std::to_array<const char*>({"listening_ports", listen_address.c_str(),  //
                                             "num_threads", "32",                        //
                                             "request_timeout_ms", "3000",               //
                                             "max_request_size", "16384", nullptr});
  // Only start-up logs anything but the faults of single requests.
  static thread_local std::string first_error;
  const mg_callbacks callbacks{.begin_request = handle_request,
                               .log_message = [](const mg_connection*, const char* message) {
                                 if (first_error.empty()) first_error = message;
                                 return 1;
                               }};
  mg_context* const context = mg_start(&callbacks, const_cast<Poller*>(&poller), options.data());
  if (context == nullptr) {
    return make_error(ErrorCode::kUnavailable, "cannot listen on {}: {}", listen_address, first_error);
  }
  return std::unique_ptr<HttpServer>(new HttpServer(context));
}

HttpServer::~HttpServer() { mg_stop(context_); }

}  // namespace dcfs::monitor
