// Sends a sequence of arbitrary requests to the metadata, storage and copy services of a simulated cluster. They may
// refuse any of them, but no server may crash or hang, at once or in the background work that follows.
#include <sys/stat.h>

#include "codec/stripe_codec.h"
#include "common/crc32c.h"
#include "fuzz/message_generator.h"
#include "proto/compaction.pb.h"
#include "proto/metadata_state.pb.h"
#include "proto/rebuild.pb.h"
#include "proto/storage.pb.h"
#include "proto/trash.pb.h"
#include "proto/volumes.pb.h"
#include "simulation/system/support/simulated_cluster.h"

namespace dcfs {
namespace {

constexpr uint32_t kServerCount = 5;
constexpr size_t kExtensionSize = 16 * kKiB;
constexpr CallOptions kCallOptions{.timeout = 20ms};

class RequestSender {
 public:
  explicit RequestSender(FuzzedDataProvider& input) : input_(input) {
    leader_address_ = cluster_.get_server(cluster_.find_leader(get_raft_group_of_shard(0))).record.address();
    create_files();
    proto::OpenSession::Request open;
    open.set_opening_id(1);
    SimulatedClient& caller = cluster_.get_administrator();
    session_id_ =
        cluster_.run(caller, [&] { return caller.endpoint->call<proto::OpenSession>(leader_address_, open); })
            ->session_id();
    proto::AllocateStripeIds::Request allocate;
    allocate.mutable_header()->set_session_id(session_id_);
    allocate.set_count(100);
    call<proto::AllocateStripeIds>(leader_address_, allocate);
  }

  void send_requests() {
    using namespace proto;
    while (input_.remaining_bytes() > 0) {
      send_one_of<OpenSession, RenewSession, CloseSession, WaitForRecalls, ReleaseLeases, Lookup, GetAttributes,
                  GetExtents, ReadDirectory, CreateInode, Link, Remove, Rename, SetAttributes, AcquireWriteLease,
                  AnnounceSize, AllocateStripeIds, Commit, GetExtendedAttributes, SetExtendedAttribute, SetLock,
                  ResolveStripes, ListStripes, ListDanglingExtents, GetShardStatistics, InspectInode,
                  PrepareTransaction, FinishTransaction, GetTransactionState, WritePiece, ReadPiece, VerifyPieces,
                  DeleteStripes, StartGroupTasks, PrepareRebuild, DecodeRange, InventorySlots, StoreRebuiltPiece,
                  CopyExtents, CreateVolume, UpdateVolume, DeleteVolume, ListVolumes, GetShardUsage, SetQuotaShares,
                  SummarizeTrees, ListTrash, PurgeTrashEntry, PurgeDirectory, RestartTrashRetention>();
    }
    cluster_.get_simulator().run_for(2s);
  }

 private:
  // Their ids and extents give the generator valid values to start from.
  void create_files() {
    SimulatedClient& client = cluster_.add_client();
    FileSystem& files = *client.file_system;
    cluster_.run(client, [&]() -> Task<> {
      generator_.learn_values(*co_await files.create_inode(kRootInode, "a", {.mode = S_IFDIR | 0755}));
      const InodeId inode = *co_await write_file(files, kRootInode, "b", make_test_data(40 * kKiB, 1));
      generator_.learn_values(*co_await files.get_attributes(inode));
      const auto extents = co_await files.list_extents(inode);
      for (const proto::Extent& extent : *extents) generator_.learn_values(extent);
      DCFS_CHECK((co_await files.disconnect()).is_ok());
    });
  }

  template <typename... Methods>
  void send_one_of() {
    (this->*input_.PickValueInArray({&RequestSender::send_request<Methods>...}))();
  }

  template <typename Method>
  void send_request() {
    typename Method::Request request;
    generator_.fill_message(request);
    const bool is_well_formed = input_.ConsumeIntegralInRange(0, 15) < 15;
    if constexpr (requires { request.header(); }) {
      if (is_well_formed) {
        request.clear_header();
        request.mutable_header()->set_session_id(session_id_);
      }
      call<Method>(leader_address_, request);
    } else {
      BufferChain payload{Buffer::allocate_zeroed(consume_edge_integer(input_) % (64 * kKiB))};
      if constexpr (std::is_same_v<Method, proto::WritePiece>) {
        if (is_well_formed) encode_piece(request, payload);
      } else if constexpr (std::is_same_v<Method, proto::StoreRebuiltPiece>) {
        if (is_well_formed) encode_piece(*request.mutable_piece(), payload);
      }
      const auto server = input_.ConsumeIntegralInRange<ServerId>(0, kServerCount - 1);
      call<Method>(cluster_.get_server(server).record.data_address(), request, std::move(payload));
    }
  }

  // Gives the request a payload that matches its checksums, if its layout allows one.
  static void encode_piece(proto::WritePiece::Request& request, BufferChain& payload) {
    const Result<StripeLayout> layout = parse_layout(request.stripe().layout());
    if (!layout.is_ok() || request.piece_index() >= layout->get_piece_count()) return;
    EncodedPiece piece = encode_stripe(request.stripe().id(), *layout, {Buffer::copy_from("x")})[request.piece_index()];
    request.set_checksums(piece.checksums);
    payload = std::move(piece.data);
  }

  template <typename Method>
  void call(const Address& address, const Method::Request& request, BufferChain payload = {}) {
    SimulatedClient& caller = cluster_.get_administrator();
    const auto reply = cluster_.run(
        caller, [&] { return caller.endpoint->call_with_payload<Method>(address, request, payload, kCallOptions); });
    if (reply.is_ok()) generator_.learn_values(reply->response);
  }

  FuzzedDataProvider& input_;
  MessageGenerator generator_{input_};
  SimulatedCluster cluster_{{.server_count = kServerCount,
                             .drive_size = 8 * kMiB,
                             .settings = {{"layout.piece_size", "16KiB"}, {"compaction.quiet_period", "0s"}}}};
  Address leader_address_;
  SessionId session_id_ = 0;
};

}  // namespace

// Starting a cluster costs as much as a thousand requests, so pseudo-random ones follow those of a short input.
void run_fuzz_input(FuzzedDataProvider& input) {
  const Buffer bytes = Buffer::copy_from(input.ConsumeRemainingBytesAsString());
  // FuzzedDataProvider takes integers from the end.
  const Buffer extended = flatten_chain({make_test_data(kExtensionSize, compute_crc32c(bytes.get_span())), bytes});
  FuzzedDataProvider extended_input(extended.data(), extended.size());
  RequestSender(extended_input).send_requests();
}

}  // namespace dcfs
