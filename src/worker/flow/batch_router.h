#pragma once

#include "protocol/wire/ray_batch.h"
#include "worker/common/context.h"
#include "worker/flow/flush_policy.h"

namespace ferry {

// Carries runs and letters (small envelopes) between workers in as few messages as will do. All
// that is for one worker is a parcel, and all the parcels that take one link are a batch. A batch
// leaves when it is full, or when the FlushPolicy of both ends of its link allows. Each batch tells
// the receiver the sender's spacing, and times the round trip.
//
// A parcel is urgent if it has a run of an urgent job. A link with such a parcel is paced as if the
// urgent jobs had the worker to themselves, so a draft's rays do not wait with a final's.
//
// A parcel goes by way of the relay grid, unless it is heavy enough to pay for a message of its
// own. It is relayed once at most.
//
// Anything may be lost, like any message, but not in silence. A sender cannot know whose rays a
// broken link held, so it tells every worker that something was lost, with a kSomethingLost run.
// A report that is lost causes another in the same way.
class BatchRouter {
 public:
  struct Options {
    uint64_t memory = 0;  // For all that waits here or in the transport.
    uint32_t threads = 1;
    uint32_t grid_columns = 1;
  };

  BatchRouter(Runtime& runtime, Endpoint& endpoint, const ClusterView& cluster,
              const Options& options, std::function<void(const Run&)> on_run);

  // Gives the bytes that the run adds.
  size_t add(WorkerNumber to, const Run& run);
  // False if no worker that is up has that address.
  bool add(const Address& to, ByteView letter);
  // Sends what waits for that worker straight there, unless that would take too many links.
  void send_at_once(WorkerNumber to);
  void receive(ByteView batch);

  void on_live_workers_change();
  // What the FlushPolicy needs to know of the worker.
  void set_activity(bool is_idle, bool is_in_a_hurry);
  // The numbers of the urgent jobs, and whether the worker has nothing of theirs to trace.
  void set_urgent_jobs(std::span<const uint32_t> jobs, bool is_idle);
  void on_broken(const Address& peer);
  // Tells all the workers soon, this one included. Reports that come close together are merged.
  void report_loss();
  // Whether so much waits to go that more, which this worker cannot hold back, must be dropped.
  bool is_stalled(WorkerNumber to) const;

  uint64_t messages_sent() const { return messages_sent_; }

 private:
  struct Trailer;
  struct Parcel {
    Bytes runs;
    Bytes letters;
    size_t last_size = 0;  // Of the runs that last left for that worker.
    WorkerNumber link = kNoWorker;  // For which it waits.
    bool is_urgent = false;

    size_t size() const { return runs.size() + letters.size(); }
  };
  struct Link {
    std::vector<WorkerNumber> parcels;
    Bytes relayed;  // Other workers' parcels, as they came.
    size_t bytes = 0;
    bool is_urgent = false;  // One of those parcels is.
    Instant last_sent;
    Instant last_used;                     // For a parcel, either way.
    Duration asked{};                      // The spacing that the peer can afford,
    Duration told{};                       // and that it believes this worker can.
    std::optional<uint32_t> clock_offset;  // The peer's last stamp, less this worker's on arrival.
  };

  Parcel& open_parcel(WorkerNumber to);
  WorkerNumber first_hop(WorkerNumber to) const;
  void take(const Run& run);
  void note_added(WorkerNumber peer, size_t bytes, bool is_urgent);
  void hear(const Trailer& trailer, bool has_parcels);
  void unpack(ByteReader& parcels);
  void relay(WorkerNumber to, ByteView parcel, bool is_urgent);

  void flush(WorkerNumber peer);
  void take_shortcut(WorkerNumber to);
  bool may_go_direct(WorkerNumber to);
  void pack(WorkerNumber to, Bytes& batch);
  void send(WorkerNumber peer, Bytes batch, const Link* link);

  uint32_t stamp() const;
  Duration spacing() const;  // The least, which is what the peers are told.
  Duration spacing(const IdleShare& idle_share, bool is_in_a_hurry) const;
  Instant due(const Link& link) const;
  void look_by(Instant time);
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
  std::vector<WorkerNumber> first_hops_;       // By the worker that they lead to,
  std::vector<Parcel> parcels_;                // as are these.
  std::map<WorkerNumber, Link> links_;         // Those in use lately.
  std::map<WorkerNumber, Instant> shortcuts_;  // Links off the grid, and when each was last taken.
  size_t bytes_ = 0;
  Duration round_trip_{};
  CoalescingTimer loss_report_;
  CoalescingTimer call_doubt_;
  bool owes_a_stranger_ = false;  // It dropped something for a worker that it had not heard of.
  Instant last_look_;
  std::optional<Instant> next_look_;
  uint64_t messages_sent_ = 0;
};

}  // namespace ferry
