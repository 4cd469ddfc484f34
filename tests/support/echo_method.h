#pragma once

#include <google/protobuf/wrappers.pb.h>

#include "runtime/rpc/rpc.h"

namespace dcfs {

// An RPC method for tests of the runtime. It borrows its name and its messages from a well-known Protobuf type.
struct Echo {
  using Request = google::protobuf::StringValue;
  using Response = google::protobuf::StringValue;

  static const Request& default_instance() { return Request::default_instance(); }

  static Request make_request(std::string text) {
    Request request;
    request.set_value(std::move(text));
    return request;
  }

  static Task<Result<Response>> handle_request(Request request, CallContext& context) {
    context.response_payload = {context.request_payload};
    co_return request;
  }
};

}  // namespace dcfs
