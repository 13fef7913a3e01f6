#include "worker/flow/batch_router.h"

#include <algorithm>

namespace ferry {
namespace {

constexpr size_t kFullBatchBytes = 56 * kKilobyte;
constexpr size_t kMaxShortcuts = 32;
constexpr Duration kShortcutMemory = 5s;
constexpr Duration kLinkMemory = 750ms;
// While any link is in use, the spacing is recomputed this often.
constexpr Duration kReviewPeriod = 20ms;
constexpr Duration kLossReportSpacing = 200ms;
constexpr Duration kCallPatienceAfterALoss = 1s;

void put_with_length(Bytes& out, ByteView bytes) {
  put(out, static_cast<uint32_t>(bytes.size()));
  append(out, bytes);
}

ByteView take_with_length(ByteReader& reader) { return reader.take(reader.get<uint32_t>()); }

// Whether two spacings differ enough to be worth a message that updates the peer.
bool are_far_apart(Duration a, Duration b) { return std::max(a, b) > 2 * std::min(a, b) + 5ms; }

}  // namespace

// On the wire a batch is its parcels, followed by this trailer. A parcel is its destination's
// number, a byte that says whether it is urgent, and then its runs and its calls, each preceded by
// their length. Times are in microseconds.
struct __attribute__((packed)) BatchRouter::Trailer {
  uint64_t farm = 0;
  WorkerNumber sender = kNoWorker;  // kNoWorker on a shortcut, which is not paced.
  uint32_t spacing = 0;
  uint32_t round_trip = 0;
  uint32_t stamp = 0;
  uint32_t echo = 0;  // The receiver's last stamp plus its age, or zero. It gives the round trip.
};

BatchRouter::BatchRouter(Runtime& runtime, Endpoint& endpoint, const ClusterView& cluster,
                         const Options& options, std::function<void(const Run&)> on_run)
    : runtime_(runtime),
      endpoint_(endpoint),
      cluster_(cluster),
      options_(options),
      on_run_(std::move(on_run)) {}

size_t BatchRouter::add(WorkerNumber to, const Run& run) {
  Parcel& parcel = open_parcel(to);
  const size_t before = parcel.size();
  run.write(parcel.runs);
  const size_t added = parcel.size() - before;
  parcel.is_urgent |=
      run.ticket.pass() == 0 || std::ranges::count(urgent_jobs_, run.ticket.job) > 0;
  note_added(parcel.link, added, parcel.is_urgent);
  return added;
}

bool BatchRouter::add(const Address& to, ByteView letter, bool is_urgent) {
  const WorkerNumber number = cluster_.number_of(to);
  if (number == kNoWorker) return false;
  Parcel& parcel = open_parcel(number);
  put_with_length(parcel.letters, letter);
  // A call does not say which job it is for, so it is also urgent if any job is.
  parcel.is_urgent |= is_urgent || !urgent_jobs_.empty();
  note_added(parcel.link, sizeof(uint32_t) + letter.size(), parcel.is_urgent);
  return true;
}

BatchRouter::Parcel& BatchRouter::open_parcel(WorkerNumber to) {
  if (to >= parcels_.size()) parcels_.resize(to + 1);
  Parcel& parcel = parcels_[to];
  if (parcel.link == kNoWorker) {
    // Growing a buffer from nothing, a ray at a time, would allocate a dozen times.
    parcel.runs.reserve(min<size_t>(parcel.last_size, options_.memory / parcels_.size()));
    parcel.link = next_hop(relays_.for_own, to);
    links_[parcel.link].parcels.push_back(to);
  }
  return parcel;
}

WorkerNumber BatchRouter::next_hop(const std::vector<FirstHops>& hops, WorkerNumber to) const {
  if (to >= hops.size()) return to;
  const auto round_trip_of = [this](WorkerNumber peer) {
    const auto link = links_.find(peer);
    return link != links_.end() ? link->second.round_trip : round_trip_;
  };
  const auto [usual, other] = hops[to];
  const double congestion = congestion_of(round_trip_of(usual), round_trip_of(other));
  return keeps_its_relay(to, congestion) ? usual : other;
}

double BatchRouter::congestion() const {
  std::vector<Duration> others;
  for (const auto& [peer, link] : links_) {
    if (link.round_trip > 0s) others.push_back(link.round_trip);
  }
  if (others.empty()) return 1;
  const auto median = others.begin() + std::ssize(others) / 2;
  std::ranges::nth_element(others, median);
  return congestion_of(round_trip_, *median);
}

void BatchRouter::note_added(WorkerNumber peer, size_t bytes, bool is_urgent) {
  Link& link = links_[peer];
  const bool is_due_sooner = link.bytes == 0 || (is_urgent && !link.is_urgent);
  link.is_urgent |= is_urgent;
  if (is_due_sooner) look_by(due(link), is_urgent);
  link.bytes += bytes;
  bytes_ += bytes;
  if (link.bytes >= kFullBatchBytes) flush(peer);
  while (bytes_ > options_.memory / 2)
    flush(std::ranges::max_element(links_, {}, [](auto& entry) {
            return entry.second.bytes;
          })->first);
}

void BatchRouter::receive(ByteView batch) {
  try {
    ByteReader message(batch);
    ByteReader parcels(message.take(batch.size() - min(batch.size(), sizeof(Trailer))));
    const auto trailer = message.get<Trailer>();
    owes_a_stranger_ |= cluster_.farm == 0 && !parcels.empty();
    if (trailer.farm != cluster_.farm) return;
    if (cluster_.live_workers.contains(WorkerNumber{trailer.sender}))
      hear(trailer, !parcels.empty());
    while (!parcels.empty()) unpack(parcels);
  } catch (const std::exception& caught) {
    runtime_.warn("dropped the rest of a batch: {}", explain_caught(caught));
    report_loss();
  }
}

void BatchRouter::hear(const Trailer& trailer, bool has_parcels) {
  Link& link = links_[WorkerNumber{trailer.sender}];
  link.asked = std::min(Duration(uint32_t{trailer.spacing}), FlushPolicy::kLongestSpacing);
  link.round_trip = Duration(uint32_t{trailer.round_trip});
  link.clock_offset = trailer.stamp - stamp();
  if (trailer.echo != 0) {
    const Duration taken(static_cast<int32_t>(stamp() - trailer.echo));
    round_trip_ +=
        (std::clamp<Duration>(taken, 0us, FlushPolicy::kLongestSpacing) - round_trip_) / 16;
  }
  if (has_parcels) link.last_used = runtime_.now();
  look_by(link.bytes > 0 ? due(link) : runtime_.now() + kReviewPeriod);
}

void BatchRouter::unpack(ByteReader& parcels) {
  const ByteView start = parcels.rest();
  const auto to = parcels.get<WorkerNumber>();
  const bool is_urgent = parcels.get<uint8_t>() != 0;
  ByteReader runs(take_with_length(parcels));
  ByteReader letters(take_with_length(parcels));
  if (to != cluster_.number)
    return relay(to, start.first(start.size() - parcels.rest().size()), is_urgent);
  while (!runs.empty()) take(Run::read(runs));
  while (!letters.empty()) endpoint_.open_letter(take_with_length(letters));
}

void BatchRouter::take(const Run& run) {
  if (run.kind == RunKind::kSomethingLost) {
    call_doubt_.start(runtime_, kLossReportSpacing,
                      [this] { endpoint_.doubt_calls_in_batches(kCallPatienceAfterALoss); });
  }
  on_run_(run);
}

bool BatchRouter::is_stalled(WorkerNumber to) const {
  const Transport& transport = endpoint_.transport();
  if (transport.backlog() <= 2 * options_.memory) return false;
  return std::ranges::any_of(
      std::array{next_hop(relays_.for_others, to), next_hop(relays_.for_own, to)},
      [&](WorkerNumber peer) {
        const Address* address = cluster_.address_of(peer);
        return address != nullptr && transport.backlog(*address) > kFullBatchBytes;
      });
}

// A relay has no backpressure on its senders, so it drops parcels for a link that has stalled.
void BatchRouter::relay(WorkerNumber to, ByteView parcel, bool is_urgent) {
  if (is_stalled(to)) return report_loss();
  const WorkerNumber next = next_hop(relays_.for_others, to);
  append(links_[next].relayed, parcel);
  note_added(next, parcel.size(), is_urgent);
}

void BatchRouter::on_live_workers_change() {
  relays_ = Relays(cluster_, options_.grid_columns, options_.machine_of);
  if (owes_a_stranger_) report_loss();
  owes_a_stranger_ = false;
}

void BatchRouter::on_broken(const Address& peer) {
  if (cluster_.number_of(peer) != kNoWorker) report_loss();
}

void BatchRouter::report_loss() {
  loss_report_.start(runtime_, kLossReportSpacing, [this] {
    if (cluster_.lineup.empty()) return;
    const Run report{.kind = RunKind::kSomethingLost};
    take(report);
    for (const auto& [number, peer] : cluster_.live_workers) {
      if (number != cluster_.number) add(number, report);
    }
  });
}

void BatchRouter::set_activity(bool is_idle, bool is_in_a_hurry) {
  idle_share_.set_idle(runtime_.now(), is_idle);
  is_in_a_hurry_ = is_in_a_hurry;
}

void BatchRouter::set_urgent_jobs(std::span<const uint32_t> jobs, bool is_idle) {
  urgent_jobs_.assign(jobs.begin(), jobs.end());
  urgent_idle_share_.set_idle(runtime_.now(), is_idle);
}

void BatchRouter::flush(WorkerNumber peer) {
  Link& link = links_.at(peer);
  if (link.bytes > 0) link.last_used = runtime_.now();
  Bytes batch = std::exchange(link.relayed, {});
  batch.reserve(link.bytes + kKilobyte);
  for (const WorkerNumber to : std::exchange(link.parcels, {})) pack(to, batch);
  bytes_ -= std::exchange(link.bytes, 0);
  if (link.is_urgent) link.last_urgent = runtime_.now();
  link.is_urgent = false;
  link.last_sent = runtime_.now();
  link.told = spacing();
  send(peer, std::move(batch), &link);
}

void BatchRouter::send_at_once(WorkerNumber to) {
  const WorkerNumber peer = parcels_.at(to).link;
  if (peer == to) return flush(to);
  if (peer == kNoWorker || !may_go_direct(to)) return;
  Link& link = links_.at(peer);
  std::erase(link.parcels, to);
  link.bytes -= parcels_[to].size();
  bytes_ -= parcels_[to].size();
  Bytes alone;
  pack(to, alone);
  send(to, std::move(alone), nullptr);
}

bool BatchRouter::may_go_direct(WorkerNumber to) {
  const Instant now = runtime_.now();
  std::erase_if(shortcuts_, [&](const auto& link) { return now - link.second > kShortcutMemory; });
  if (shortcuts_.size() >= kMaxShortcuts && !shortcuts_.contains(to)) return false;
  shortcuts_[to] = now;
  return true;
}

void BatchRouter::pack(WorkerNumber to, Bytes& batch) {
  const Parcel parcel = std::exchange(parcels_[to], {.last_size = parcels_[to].runs.size()});
  batch.reserve(batch.size() + parcel.size() + 64);
  put(batch, to);
  put(batch, static_cast<uint8_t>(parcel.is_urgent));
  put_with_length(batch, parcel.runs);
  put_with_length(batch, parcel.letters);
}

void BatchRouter::send(WorkerNumber peer, Bytes batch, const Link* link) {
  const Address* address = cluster_.address_of(peer);
  if (address == nullptr) {
    owes_a_stranger_ = true;
    return report_loss();
  }
  Trailer trailer{cluster_.farm};
  if (link != nullptr) {
    trailer.sender = cluster_.number;
    trailer.spacing = static_cast<uint32_t>(link->told.count());
    trailer.round_trip = static_cast<uint32_t>(round_trip_.count());
    trailer.stamp = stamp();
    if (link->clock_offset) trailer.echo = trailer.stamp + *link->clock_offset;
  }
  put(batch, trailer);
  endpoint_.send_batch(*address, std::move(batch));
  ++messages_sent_;
}

uint32_t BatchRouter::stamp() const {
  return static_cast<uint32_t>(runtime_.now().time_since_epoch().count());
}

Duration BatchRouter::spacing() const {
  if (urgent_jobs_.empty()) return spacing(idle_share_, is_in_a_hurry_);
  return spacing(urgent_idle_share_, true);
}

Duration BatchRouter::spacing(const IdleShare& idle_share, bool is_in_a_hurry) const {
  return FlushPolicy{options_.threads, links_.size(), idle_share.at(runtime_.now()), is_in_a_hurry,
                     round_trip_}
      .spacing();
}

Instant BatchRouter::due(const Link& link) const {
  const Duration own = link.is_urgent ? spacing() : spacing(idle_share_, is_in_a_hurry_);
  const Instant usual = link.last_sent + std::max(own, link.asked);
  if (!link.is_urgent) return usual;
  // The receiver may be hearing from all its neighbours, however few links this worker uses.
  const FlushPolicy policy{.links = max(links_.size(), relays_.neighbours),
                           .round_trip = round_trip_};
  return std::min(usual, link.last_urgent + policy.urgent_spacing());
}

// Schedules `look`. Looks are spaced out, so that one wake-up of the loop sends several batches.
void BatchRouter::look_by(Instant time, bool is_urgent) {
  const Instant now = runtime_.now();
  if (is_urgent && time <= now) return next_look_.ring_by(now);
  next_look_.ring_by(
      std::clamp(std::max(time, last_look_ + spacing() / 8), now, now + kReviewPeriod));
}

void BatchRouter::look() {
  const Instant now = last_look_ = runtime_.now();
  std::erase_if(links_, [&](const auto& entry) {
    return entry.second.bytes == 0 && now - entry.second.last_used > kLinkMemory;
  });
  if (links_.empty()) round_trip_ = {};
  const Duration own = spacing();
  Instant next = now + kReviewPeriod;
  for (const auto& [peer, link] : links_) {
    if (link.bytes == 0 && !are_far_apart(link.told, own)) continue;
    const Instant time = due(link);
    if (time <= now) {
      flush(peer);
    } else {
      next = std::min(next, time);
    }
  }
  if (!links_.empty()) look_by(next);
}

}  // namespace ferry
