#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "runtime/network_throttle.h"
#include "runtime/rpc.h"

namespace dcfs {

// The receiving side of an endpoint: it admits requests, runs their handlers and sends the responses.
class RpcServer {
 public:
  struct Method {
    const MethodDescriptor& descriptor;
    Role minimum_role;
    detail::SerializedHandler handler;
    TaskScope& scope;  // Runs the handlers. Its owner removes the method before destroying it.
    OnCancellation on_cancellation = OnCancellation::kContinue;
  };

  explicit RpcServer(NetworkInterface& interface);

  Status listen(Transport& transport, const Address& address);
  void add_method(Method method);
  void remove_methods(const TaskScope& scope);
  // Fails unless the method is registered and `caller_role` may call it.
  Result<const Method*> find_method(MethodId id, Role caller_role) const;

 private:
  struct Peer;
  class IncomingCall;

  Task<> serve_connection(std::unique_ptr<Connection> connection);
  Task<Status> receive_requests(Connection& connection, std::shared_ptr<Peer> peer);
  Task<> dispatch_after_throttle(std::unique_ptr<IncomingCall> call);
  void dispatch_call(std::unique_ptr<IncomingCall> call);
  Task<> run_until_cancelled(const Method& method, std::unique_ptr<IncomingCall> call);
  Task<> run_handler(const Method& method, std::unique_ptr<IncomingCall> call);

  NetworkInterface& interface_;
  std::map<MethodId, Method> methods_;
  // By traffic class. It also counts the calls of closed connections, whose handlers keep running.
  std::deque<Semaphore> request_budgets_;
  TaskScope scope_;
  std::vector<std::unique_ptr<Listener>> listeners_;
};

}  // namespace dcfs
