#pragma once

#include <functional>
#include <map>
#include <memory>

#include "runtime/rpc/network_interface.h"
#include "runtime/rpc/rpc.h"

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

  // Adopts the request budgets of `other`, which may belong to another thread. Call it before any connection is added.
  void share_admission(const RpcServer& other) { admission_ = other.admission_; }
  void add_connection(std::unique_ptr<Connection> connection);
  void add_method(Method method);
  void remove_methods(const TaskScope& scope);
  void set_peer_authorizer(std::function<Status(const PeerIdentity&)> authorizer) {
    peer_authorizer_ = std::move(authorizer);
  }
  std::vector<MethodDescriptor> list_methods() const;
  // Fails unless the method is registered and `caller_role` may call it.
  Result<const Method*> find_method(MethodId id, Role caller_role) const;

 private:
  struct Admission;
  struct Peer;
  class IncomingCall;

  Task<> serve_connection(std::unique_ptr<Connection> connection);
  static Task<Status> receive_requests(Connection& connection, Peer& peer);
  Task<> admit_requests(const Connection& connection, std::shared_ptr<Peer> peer);
  Status authorize_peer(const PeerIdentity& identity) const;
  void dispatch_call(std::unique_ptr<IncomingCall> call);
  Task<> run_until_cancelled(const Method& method, std::unique_ptr<IncomingCall> call, Future<bool> stop_signal);
  Task<> run_handler(const Method& method, std::unique_ptr<IncomingCall> call);

  NetworkInterface& interface_;
  std::map<MethodId, Method> methods_;
  std::function<Status(const PeerIdentity&)> peer_authorizer_;
  std::shared_ptr<Admission> admission_;
  TaskScope scope_;
};

}  // namespace dcfs
