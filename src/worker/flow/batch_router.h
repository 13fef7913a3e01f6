#pragma once

#include "protocol/wire/ray_batch.h"
#include "worker/common/context.h"
#include "worker/flow/flush_policy.h"
#include "worker/flow/relays.h"

namespace ferry {

// Coalesces runs and small calls between workers into few messages. Everything that waits for one
// worker is a parcel, and the parcels that take the same link are a batch. A batch leaves when it
// is full, or when the FlushPolicy at both ends of its link allows. Each batch tells the receiver
// the sender's spacing, and measures the round trip.
//
// A parcel is urgent if it has a run of an urgent job. Its link is then paced as if only the urgent
// jobs were running, so that a draft's rays do not wait as long as a final's. The runs and calls of
// a first pass are urgent too. An urgent batch is spaced only from the last urgent one, so the last
// few rays of a preview or a frame do not wait at all.
//
// A parcel is relayed twice at most, as relays.h says. It avoids a congested relay, since
// nearly every home has rays that would wait there.
//
// Any batch may be lost, but a loss is always reported. A sender cannot know whose rays a broken
// link held, so it sends every worker a kSomethingLost run. Losing that report causes another.
class BatchRouter {
 public:
  struct Options {
    uint64_t memory = 0;  // The limit on bytes that wait here or in the transport.
    uint32_t threads = 1;
    uint32_t grid_columns = 1;
    MachineOf machine_of = std::identity();
  };

  BatchRouter(Runtime& runtime, Endpoint& endpoint, const ClusterView& cluster,
              const Options& options, std::function<void(const Run&)> on_run);

  // Queues a run, and returns the number of bytes that it adds.
  size_t add(WorkerNumber to, const Run& run);
  // Queues a small call or reply. Returns false if no live worker has that address.
  bool add(const Address& to, ByteView letter, bool is_urgent);
  // Sends the worker's parcel now and directly, unless that would open too many links.
  void send_at_once(WorkerNumber to);
  void receive(ByteView batch);

  void on_live_workers_change();
  // These two tell the router what its FlushPolicy needs to know of the worker.
  void set_activity(bool is_idle, bool is_in_a_hurry);
  // `is_idle` says whether the worker has no rays of these jobs to trace.
  void set_urgent_jobs(std::span<const uint32_t> jobs, bool is_idle);
  void on_broken(const Address& peer);
  // Soon tells every worker, this one included, that rays may have been lost. Reports that come
  // close together are merged.
  void report_loss();
  // Whether the backlog toward `to` is so large that rays passing through here must be dropped.
  bool is_stalled(WorkerNumber to) const;

  // Of this worker's links, beside those of its median peer.
  double congestion() const;
  uint64_t messages_sent() const { return messages_sent_; }

 private:
  struct Trailer;
  struct Parcel {
    Bytes runs;
    Bytes letters;
    size_t last_size = 0;           // The size of the last runs that left for this destination.
    WorkerNumber link = kNoWorker;  // The first hop, whose batch it waits for.
    bool is_urgent = false;

    size_t size() const { return runs.size() + letters.size(); }
  };
  struct Link {
    std::vector<WorkerNumber> parcels;
    Bytes relayed;  // Other workers' parcels, which are passed on unchanged.
    size_t bytes = 0;
    bool is_urgent = false;  // Whether any of its parcels is urgent.
    Instant last_sent;
    Instant last_urgent;                   // When an urgent batch was last sent.
    Instant last_used;                     // When a parcel last crossed it, in either direction.
    Duration asked{};                      // The spacing between batches that the peer asked for.
    Duration told{};                       // The spacing that this worker last asked of the peer.
    Duration round_trip{};                 // The mean of all the peer's links.
    std::optional<uint32_t> clock_offset;  // The peer's clock minus this worker's.
  };

  Parcel& open_parcel(WorkerNumber to);
  WorkerNumber next_hop(const std::vector<FirstHops>& hops, WorkerNumber to) const;
  void take(const Run& run);
  void note_added(WorkerNumber peer, size_t bytes, bool is_urgent);
  void hear(const Trailer& trailer, bool has_parcels);
  void unpack(ByteReader& parcels);
  void relay(WorkerNumber to, ByteView parcel, bool is_urgent);

  void flush(WorkerNumber peer);
  bool may_go_direct(WorkerNumber to);
  void pack(WorkerNumber to, Bytes& batch);
  void send(WorkerNumber peer, Bytes batch, const Link* link);

  uint32_t stamp() const;
  Duration spacing() const;  // The shortest spacing, which is the one told to peers.
  Duration spacing(const IdleShare& idle_share, bool is_in_a_hurry) const;
  Instant due(const Link& link) const;
  void look_by(Instant time, bool is_urgent = false);
  void look();

  Runtime& runtime_;
  Endpoint& endpoint_;
  const ClusterView& cluster_;
  const Options options_;
  std::function<void(const Run&)> on_run_;

  IdleShare idle_share_;
  bool is_in_a_hurry_ = false;
  std::vector<uint32_t> urgent_jobs_;
  IdleShare urgent_idle_share_;
  Relays relays_;
  std::vector<Parcel> parcels_;                // Indexed by destination.
  std::map<WorkerNumber, Link> links_;         // Only the links in recent use.
  std::map<WorkerNumber, Instant> shortcuts_;  // When each link off the grid was last used.
  size_t bytes_ = 0;
  Duration round_trip_{};
  CoalescingTimer loss_report_;
  CoalescingTimer call_doubt_;
  // Whether it dropped a message for or from a worker not yet known.
  bool owes_a_stranger_ = false;
  Instant last_look_;
  Alarm next_look_{runtime_, [this] { look(); }};
  uint64_t messages_sent_ = 0;
};

}  // namespace ferry
