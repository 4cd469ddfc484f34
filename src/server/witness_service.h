#pragma once

#include "server/generation_service.h"

namespace dcfs {

// Tells the manager's leader whether this server knows of a recovery that the leader does not.
// See docs/design/recovery.md.
class WitnessService {
 public:
  WitnessService(RpcEndpoint& endpoint, RaftHost& raft, GenerationService& generations, ServerId server_id)
      : raft_(raft), generations_(generations), server_id_(server_id), service_(endpoint) {}

  // Call it after `raft` has started.
  void start();

 private:
  Task<Result<proto::PollWitness::Response>> answer_poll(proto::PollWitness::Request request);
  bool is_superseded(const proto::PollWitness::Request& request) const;
  proto::PollWitness::Verdict decide_verdict(const proto::PollWitness::Request& request) const;

  RaftHost& raft_;
  GenerationService& generations_;
  const ServerId server_id_;
  // The generator is copied, so that the placement of replicas in a seeded simulation does not depend on this draw.
  const uint64_t incarnation_ = std::mt19937_64(get_random())() | 1;
  RpcService service_;
};

}  // namespace dcfs
