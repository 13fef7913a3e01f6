#include "coordinator/blobs/blob_directory.h"

namespace ferry {
namespace {

constexpr Duration kListTimeout = 3s;
constexpr size_t kSourcesGiven = 3;

}  // namespace

void BlobDirectory::take_census(std::function<void()> done) {
  waiting_.push_back(std::move(done));
  if (std::exchange(counting_, true)) return;
  context_.runtime.after(std::max(Duration{}, next_census_ - context_.runtime.now()),
                         lifetime_.guard([this] { start_census(); }));
}

void BlobDirectory::start_census() {
  struct Census {
    std::vector<std::function<void()>> waiting;
    size_t left;
  };
  const auto census =
      std::make_shared<Census>(Census{std::exchange(waiting_, {}), membership_.up().size() + 1});
  const auto count_one = [this, census] {
    if (--census->left > 0) return;
    counting_ = false;
    next_census_ = context_.runtime.now() + 50ms + 2ms * membership_.up().size();
    if (!waiting_.empty()) take_census([] {});
    for (const auto& done : census->waiting) done();
  };

  ++censuses_;
  pb::Request request;
  request.mutable_list_blobs();
  for (const WorkerNumber worker : membership_.up()) {
    const pb::WorkerRecord& record = membership_[worker].record;
    const auto hear = [this, worker, session = record.session(), number = censuses_,
                       count_one](const pb::Response& response) {
      if (response.error().empty() && membership_[worker].record.session() == session) {
        replace(worker, unpack_ids(response.data()));
        unreadable_[worker] = unpack_ids(response.doubted());
        counted_.insert(worker);
        if (doubted_since_[worker] < number) doubted_since_.erase(worker);
      }
      count_one();
    };
    context_.endpoint.call(record.address(), request, kListTimeout, lifetime_.guard(hear));
  }
  count_one();
}

void BlobDirectory::replace(WorkerNumber worker, const std::vector<BlobId>& ids) {
  if (ids == blobs_[worker]) return;
  forget_worker(worker);
  for (const BlobId& id : ids) note(id, worker);
}

void BlobDirectory::note(const BlobId& id, WorkerNumber worker) {
  std::vector<WorkerNumber>& holders = holders_[id];
  if (std::ranges::find(holders, worker) != holders.end()) return;
  holders.push_back(worker);
  blobs_[worker].push_back(id);
}

void BlobDirectory::forget_worker(WorkerNumber worker) {
  counted_.erase(worker);
  for (const BlobId& id : std::exchange(blobs_[worker], {})) {
    std::erase(holders_[id], worker);
    if (holders_[id].empty()) holders_.erase(id);
  }
}

std::vector<WorkerNumber> BlobDirectory::holders(const BlobId& id) const {
  const auto found = holders_.find(id);
  if (found == holders_.end()) return {};
  std::vector<WorkerNumber> up = found->second;
  std::erase_if(up, [&](WorkerNumber worker) { return !membership_.is_up(worker); });
  return up;
}

std::vector<Address> BlobDirectory::sources(const BlobId& id) const {
  const std::vector<WorkerNumber> workers = holders(id);
  const uint64_t start = context_.runtime.random() >> 1;
  std::vector<Address> addresses;
  for (size_t i = 0; i < min(kSourcesGiven, workers.size()); ++i) {
    addresses.push_back(membership_[workers[(start + i) % workers.size()]].record.address());
  }
  return addresses;
}

bool BlobDirectory::has_enough_copies(const BlobId& id) const {
  std::vector<WorkerNumber> workers = holders(id);
  std::erase_if(workers, [&](WorkerNumber worker) { return !membership_.is_staying(worker); });
  return membership_.copies_among(workers) >= membership_.copies();
}

size_t BlobDirectory::count_relying_on(WorkerNumber worker) const {
  std::set<BlobId> relying;
  for (const auto* lists : {&blobs_, &unreadable_}) {
    if (!lists->contains(worker)) continue;
    for (const BlobId& id : lists->at(worker)) {
      if (context_.holds.is_held(id) && !has_enough_copies(id)) relying.insert(id);
    }
  }
  return relying.size();
}

void BlobDirectory::serve(const pb::LocateBlobs& request, const Endpoint::Respond& respond) {
  std::vector<BlobId> ids;
  for (const std::string& hex : request.ids()) ids.push_back(blob_id(hex));
  const auto answer = [this, ids, respond] {
    pb::Response response;
    for (const BlobId& id : ids) {
      pb::BlobSources& found = *response.add_sources();
      for (const Address& address : sources(id)) found.add_addresses(address);
    }
    respond(std::move(response));
  };
  const bool known =
      std::ranges::none_of(ids, [&](const BlobId& id) { return holders(id).empty(); });
  known && !request.fresh() ? answer() : take_census(answer);
}

// The same for every chunk of a blob, and for a repeated upload, while the same workers are up.
std::vector<WorkerNumber> BlobDirectory::common_targets(const BlobId& id) const {
  std::vector<WorkerNumber> targets = {membership_.pick(id.low, kNoWorker)};
  if (membership_.copies() > 1) targets.push_back(membership_.pick(id.high, targets[0]));
  return targets;
}

void BlobDirectory::store_common(const std::shared_ptr<const Bytes>& blob,
                                 const TransferDone& done) {
  const BlobId id = BlobId::of(*blob);
  send_to(
      common_targets(id), id,
      [&](const Address& to, const TransferDone& sent) {
        upload_blob(context_.endpoint, to, blob, sent);
      },
      done);
}

void BlobDirectory::send_to(const std::vector<WorkerNumber>& workers,
                            std::optional<BlobId> completes, const Send& send,
                            const TransferDone& done) {
  if (!std::ranges::all_of(workers,
                           [&](WorkerNumber worker) { return membership_.is_up(worker); })) {
    return done("the worker that should take it is not up, or cannot write");
  }
  struct Sending {
    size_t left;
    std::string error;
  };
  const auto sending = std::make_shared<Sending>(Sending{workers.size()});
  for (const WorkerNumber worker : workers) {
    const pb::WorkerRecord& record = membership_[worker].record;
    send(record.address(), lifetime_.guard([this, worker, session = record.session(), completes,
                                            sending, done](const std::string& error) {
      if (!error.empty() || membership_[worker].record.session() != session) {
        sending->error = fmt::format("worker {}: {}", membership_[worker].record.name(),
                                     error.empty() ? "restarted" : error);
      } else if (completes) {
        note(*completes, worker);
      }
      if (--sending->left == 0) done(sending->error);
    }));
  }
}

}  // namespace ferry
