// Starts a Raft replica on a store whose hard state, log base and entries are arbitrary. It may refuse the store, but
// must not crash, neither while it loads nor while it then campaigns and applies its log.
#include "fuzz/message_generator.h"
#include "raft/core/raft_storage.h"
#include "raft/host/raft_host.h"
#include "simulation/simulated_key_value_engine.h"
#include "simulation/simulator.h"

namespace dcfs {
namespace {

constexpr char kAddress[] = "host:1";
constexpr char kStoreName[] = "1-1";  // Replica 1 of group 1.

class EchoStateMachine : public StateMachine {
 public:
  std::string apply(uint64_t /*log_index*/, std::string_view command, KeyValueTransaction& transaction) override {
    transaction.put("last", command);
    return std::string(command);
  }
  void start_leadership() override {}
  void stop_leadership() override {}
};

std::string encode_big_endian(uint64_t value) {
  std::string bytes;
  for (int shift = 56; shift >= 0; shift -= 8) bytes.push_back(static_cast<char>(value >> shift));
  return bytes;
}

template <typename Record>
std::string generate_record(MessageGenerator& generator) {
  Record record;
  generator.fill_message(record);
  return record.SerializeAsString();
}

// The keys are those of docs/design/raft.md.
WriteBatch generate_damage(FuzzedDataProvider& input, MessageGenerator& generator) {
  WriteBatch batch;
  uint64_t log_index = 1;
  for (int count = input.ConsumeIntegralInRange(1, 8); count > 0; --count) {
    const char kind = input.PickValueInArray({'a', 'b', 'h', 'p', 'v', 'l', 'l', 'l', 'l'});
    std::string key(1, kind);
    if (kind == 'l') {
      log_index = input.ConsumeBool() ? log_index + 1 : consume_edge_integer(input);
      key += encode_big_endian(log_index);
    }
    const int form = input.ConsumeIntegralInRange(0, 15);
    if (form == 15) {
      batch.erase(key);
    } else if (form == 14 || kind == 'p') {
      batch.put(key, input.ConsumeRandomLengthString(64));
    } else if (kind == 'b') {
      batch.put(key, generate_record<proto::RaftLogBase>(generator));
    } else if (kind == 'h') {
      batch.put(key, generate_record<proto::RaftHardState>(generator));
    } else if (kind == 'l') {
      batch.put(key, generate_record<proto::RaftEntry>(generator));
    } else {
      batch.put(key, encode_big_endian(consume_edge_integer(input)));
    }
  }
  return batch;
}

Task<> run_replica(FuzzedDataProvider& input, SimulatedProcess& process) {
  proto::RaftMembership membership;
  membership.add_members()->set_replica_id(1);
  membership.mutable_members(0)->set_address(kAddress);
  MessageGenerator generator(input);
  generator.learn_values(membership);

  SimulatedKeyValueEngine engine;
  {
    const auto store = co_await engine.open_store(kStoreName);
    raft::RaftStorage::format_store(**store, membership);
    (*store)->write(generate_damage(input, generator));
  }
  const std::unique_ptr<Transport> transport = process.create_transport(Role::kServer);
  RpcEndpoint endpoint(*transport);
  DCFS_CHECK(endpoint.listen(kAddress).is_ok());
  RaftHost host(0, endpoint, engine, [](Replica&) { return std::make_unique<EchoStateMachine>(); });
  if ((co_await host.start()).is_ok()) co_await sleep_for(3s);
}

}  // namespace

void run_fuzz_input(FuzzedDataProvider& input) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.create_process("host");
  simulator.run_task(process, [&] { return run_replica(input, process); });
}

}  // namespace dcfs
