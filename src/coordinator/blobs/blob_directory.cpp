#include "coordinator/blobs/blob_directory.h"

namespace ferry {
namespace {

constexpr size_t kSourcesGiven = 3;
// An artist waits for the upload of a shot, and a frozen worker is not called down for seconds.
constexpr Duration kPatienceForAChunk = 500ms;
constexpr int kMostHedges = 2;

}  // namespace

struct BlobDirectory::Storing {
  std::shared_ptr<const Bytes> blob;
  pb::BlobRef name;
  TransferDone done;
  uint32_t copies = 0;
  Workers asked;
  Workers synced;
  size_t answers = 0;
  bool is_over = false;
  std::string failure;
};

BlobDirectory::BlobDirectory(LeaderContext& context, const Membership& membership)
    : context_(context), membership_(membership), listings_(context, membership, table_) {
  lifetime_.every(context.runtime, kLeaderTick, [this] { tick(); });
}

void BlobDirectory::tick() {
  listings_.review();
  if (has_forgotten_copies_ && long_tasks_.empty()) {
    has_forgotten_copies_ = false;
    scan([](const BlobId&, std::span<const BlobTable::Copy>) {}, [] {});
  }
  blobs_stepped_ = 0;
  run_steps();
}

// The tasks run round robin, so that a small push does not wait for a large one.
void BlobDirectory::run_steps() {
  while (!long_tasks_.empty() && blobs_stepped_ < kIdsPerTick) {
    Step step = std::move(long_tasks_.front());
    long_tasks_.pop_front();
    if (const std::optional<size_t> blobs = step()) {
      blobs_stepped_ += *blobs;
      context_.blob_steps += *blobs;
      long_tasks_.push_back(std::move(step));
    }
  }
}

void BlobDirectory::scan(BlobTable::Visit visit, std::function<void()> done) {
  long_tasks_.emplace_back([this, shard = size_t{0}, visit = std::move(visit),
                            done = std::move(done)]() mutable -> std::optional<size_t> {
    if (shard < BlobTable::kShards) return table_.scan(shard++, visit);
    done();
    return std::nullopt;
  });
}

void BlobDirectory::forget_worker(WorkerNumber worker) {
  has_forgotten_copies_ = true;
  listings_.forget_worker(worker);
}

void BlobDirectory::when_complete(std::function<void()> done) {
  catch_up(listings_.unlisted(), [done = std::move(done)](bool /*all_answered*/) { done(); });
}

BlobDirectory::Workers BlobDirectory::holders(const BlobId& id) const {
  Workers up = table_.holders(id);
  std::erase_if(up, [&](WorkerNumber worker) { return !membership_.is_up(worker); });
  return up;
}

BlobDirectory::Workers BlobDirectory::possible_holders(const BlobId& id) const {
  Workers workers;
  for (const auto& [name, worker] : membership_.known()) {
    if (!listings_.is_current(worker) || table_.has_copy(id, worker)) workers.push_back(worker);
  }
  return workers;
}

std::vector<Address> BlobDirectory::sources(const BlobId& id) const {
  const Workers workers = holders(id);
  const uint64_t start = context_.runtime.random() >> 1;
  std::vector<Address> addresses;
  for (size_t i = 0; i < min(kSourcesGiven, workers.size()); ++i) {
    addresses.push_back(membership_[workers[(start + i) % workers.size()]].record.address());
  }
  return addresses;
}

BlobDirectory::Workers BlobDirectory::witnesses(const BlobId& id, WorkerNumber except) const {
  Workers workers = table_.holders(id);
  std::erase_if(workers, [&](WorkerNumber w) { return w == except || !membership_.is_staying(w); });
  if (workers.size() <= 2) return workers;
  std::swap(workers[0], workers[context_.runtime.random() % workers.size()]);
  const auto apart = std::ranges::find_if(workers, [&](WorkerNumber worker) {
    return membership_[worker].record.domain() != membership_[workers[0]].record.domain();
  });
  return {workers[0], apart != workers.end() ? *apart : workers[1]};
}

bool BlobDirectory::has_enough_copies(const BlobId& id) const {
  Workers workers = table_.holders(id);
  std::erase_if(workers, [&](WorkerNumber worker) { return !membership_.is_staying(worker); });
  return membership_.copies_among(workers) >= membership_.copies();
}

void BlobDirectory::confirm(const std::vector<BlobId>& ids,
                            std::function<void(std::set<BlobId>, Sizes)> done) {
  when_complete([this, ids, done = std::move(done)] {
    std::map<WorkerNumber, std::vector<BlobId>> questions;
    for (const BlobId& id : ids) {
      for (const WorkerNumber worker : witnesses(id)) questions[worker].push_back(id);
    }
    const auto sizes = std::make_shared<Sizes>();
    const auto judge = [this, ids, done, sizes](Vouchers vouchers) {
      std::set<BlobId> lacking;
      for (const BlobId& id : ids) {
        if (membership_.copies_among(vouchers[id]) < membership_.copies()) lacking.insert(id);
      }
      done(std::move(lacking), *sizes);
    };
    ask_to_vouch(questions, Proof::kListed, judge, sizes);
  });
}

void BlobDirectory::find_true_size(const BlobId& id,
                                   std::function<void(std::optional<uint64_t>)> done) {
  std::map<WorkerNumber, std::vector<BlobId>> questions;
  for (const WorkerNumber worker : witnesses(id)) questions[worker] = {id};
  const auto sizes = std::make_shared<Sizes>();
  const auto answer = [id, sizes, done = std::move(done)](const Vouchers&) {
    done(sizes->contains(id) ? std::optional(sizes->at(id)) : std::nullopt);
  };
  ask_to_vouch(questions, Proof::kChecked, answer, sizes);
}

void BlobDirectory::ask_to_vouch(const std::map<WorkerNumber, std::vector<BlobId>>& questions,
                                 Proof proof, std::function<void(Vouchers)> done,
                                 const std::shared_ptr<Sizes>& sizes) {
  if (questions.empty()) return done({});
  const auto vouchers = std::make_shared<Vouchers>();
  const auto count_one = countdown(
      questions.size(), [vouchers, done = std::move(done)] { done(std::move(*vouchers)); });
  for (const auto& [worker, ids] : questions) {
    pb::Request request;
    request.mutable_vouch()->set_ids(pack_ids(ids));
    request.mutable_vouch()->set_only_checked(proof == Proof::kChecked);
    const pb::WorkerRecord& record = membership_[worker].record;
    const auto hear = [this, vouchers, sizes, count_one, worker = worker,
                       session = record.session()](const pb::Response& response) {
      if (membership_[worker].record.session() == session) {
        for (int i = 0; const BlobId& id : unpack_ids(response.data())) {
          (*vouchers)[id].push_back(worker);
          if (sizes && i < response.sizes_size()) (*sizes)[id] = response.sizes(i++);
        }
      }
      count_one();
    };
    context_.endpoint.call(record.address(), std::move(request), kListingTimeout,
                           lifetime_.guard(hear));
  }
}

void BlobDirectory::locate(std::vector<BlobId> ids, WithLocations done) {
  long_tasks_.emplace_back(
      [this, ids = std::move(ids), done = std::move(done), next = size_t{0},
       found = std::deque<BlobLocations::Entry>()]() mutable -> std::optional<size_t> {
        const size_t count = min(kMaxIdsPerCall, ids.size() - next);
        for (const BlobId& id : std::span(ids).subspan(next, count)) {
          for (const WorkerNumber worker : holders(id)) found.emplace_back(id, worker);
        }
        next += count;
        if (count > 0) return count;
        const auto entries = std::make_shared<decltype(found)>(std::move(found));
        context_.runtime.offload(
            Runtime::Pool::kDisk,
            [entries] {
              return std::make_shared<const BlobLocations>(
                  std::vector(entries->begin(), entries->end()));
            },
            lifetime_.guard([done](const auto& result) { done(*result.value); }));
        return std::nullopt;
      });
  run_steps();
}

void BlobDirectory::count_relying_on_leavers(
    std::function<void(std::map<WorkerNumber, size_t>)> done,
    std::function<void(const BlobId&)> on_each, bool strays_are_needed) {
  const auto counts = std::make_shared<std::map<WorkerNumber, size_t>>();
  for (const WorkerNumber worker : membership_.leaving()) (*counts)[worker] = 0;
  const auto visit = [this, counts, strays_are_needed, on_each = std::move(on_each)](
                         const BlobId& id, std::span<const BlobTable::Copy> copies) {
    for (const BlobTable::Copy& copy : copies) {
      const auto count = counts->find(copy.worker);
      if (count == counts->end() || has_enough_copies(id)) continue;
      if (!context_.holds.is_needed(id) &&
          !(strays_are_needed && context_.holds.is_kept_as_a_stray(id)))
        continue;
      ++count->second;
      on_each(id);
    }
  };
  scan(visit, [counts, done = std::move(done)] { done(std::move(*counts)); });
}

void BlobDirectory::serve(const pb::LocateBlobs& request, const Endpoint::Respond& respond) {
  if (request.ids_size() > static_cast<int>(kMaxIdsPerCall))
    throw BadInput("a call may name {} blobs at most", kMaxIdsPerCall);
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
  if (std::ranges::any_of(ids, [&](const BlobId& id) { return holders(id).empty(); }))
    return when_complete(answer);
  answer();
}

// A blob that no scene or job has asked for was not counted when the room was shared out.
uint64_t BlobDirectory::reserve_for(const BlobId& id, WorkerNumber worker) const {
  return context_.holds.is_held(id) ? membership_.reserve_of_jobs(worker)
                                    : membership_.reserve(worker);
}

bool BlobDirectory::fits_on(WorkerNumber worker, const BlobId& id, uint64_t bytes) const {
  const uint64_t free_bytes = membership_[worker].free_bytes;
  return bytes <= free_bytes - min(free_bytes, reserve_for(id, worker));
}

bool BlobDirectory::fits_in_reserve(WorkerNumber worker, uint64_t bytes) const {
  return bytes + kDiskReserveOfJobs / 2 <= membership_[worker].free_bytes;
}

// Rendezvous hashing, among the workers with room if there are any, or else with it in reserve.
BlobDirectory::Workers BlobDirectory::choose_holders(const pb::BlobRef& blob, Workers have,
                                                     const Workers& passed_over) const {
  const BlobId id = blob_id(blob);
  Workers chosen;
  while (membership_.copies_among(have) < membership_.copies()) {
    WorkerNumber best = kNoWorker;
    std::tuple<bool, bool, uint64_t> best_rank;
    for (const WorkerNumber worker : membership_.writable()) {
      if (!have.empty() && !membership_.are_apart(have[0], worker)) continue;
      if (std::ranges::count(passed_over, worker) > 0) continue;
      const std::tuple rank(fits_on(worker, id, blob.bytes()),
                            fits_in_reserve(worker, blob.bytes()), hash_of(id.low, worker));
      if (best != kNoWorker && rank < best_rank) continue;
      best = worker;
      best_rank = rank;
    }
    if (best == kNoWorker) break;
    chosen.push_back(best);
    have.push_back(best);
  }
  return chosen;
}

bool BlobDirectory::has_room_for(const pb::BlobRef& blob) const {
  return std::ranges::all_of(choose_holders(blob), [&](WorkerNumber worker) {
    return fits_on(worker, blob_id(blob), blob.bytes());
  });
}

void BlobDirectory::require_room_for(const pb::BlobRef& blob) const {
  for (const WorkerNumber worker : choose_holders(blob)) {
    if (fits_on(worker, blob_id(blob), blob.bytes())) continue;
    const uint64_t free_bytes = membership_[worker].free_bytes;
    const uint64_t reserve = reserve_for(blob_id(blob), worker);
    membership_.want_room((blob.bytes() + reserve - free_bytes) * membership_.writable().size());
    throw NoRoom(
        fmt::format(
            "the disks are full: that of {} has {} free, and must keep {} for jobs and repairs",
            membership_[worker].record.name(), format_size(free_bytes), format_size(reserve)),
        std::chrono::ceil<std::chrono::seconds>(kRepairDelay));
  }
}

void BlobDirectory::store_common(const std::shared_ptr<const Bytes>& blob, const pb::BlobRef& name,
                                 const TransferDone& done) {
  const Workers workers = choose_holders(name);
  if (workers.size() < membership_.copies()) return done("too few workers can write");
  const auto storing = std::make_shared<Storing>(Storing{blob, name, done, membership_.copies()});
  upload(storing, workers);
  hedge_later(storing, kMostHedges);
}

void BlobDirectory::upload(const std::shared_ptr<Storing>& storing, const Workers& workers) {
  storing->asked.insert(storing->asked.end(), workers.begin(), workers.end());
  for (const WorkerNumber worker : workers) {
    const pb::WorkerRecord& record = membership_[worker].record;
    const auto hear = [this, storing, worker,
                       session = record.session()](const std::string& error) {
      const bool has_restarted = membership_[worker].record.session() != session;
      hear_of_upload(storing, worker, error.empty() && has_restarted ? "restarted" : error);
    };
    upload_blob(context_.endpoint, record.address(), storing->name, storing->blob,
                lifetime_.guard(hear));
  }
}

void BlobDirectory::hear_of_upload(const std::shared_ptr<Storing>& storing, WorkerNumber worker,
                                   const std::string& error) {
  if (storing->is_over) return;
  ++storing->answers;
  if (error.empty()) {
    storing->synced.push_back(worker);
  } else {
    storing->failure = fmt::format("worker {}: {}", membership_[worker].record.name(), error);
  }
  if (membership_.copies_among(storing->synced) >= storing->copies) {
    storing->is_over = true;
    catch_up(storing->synced, [storing](bool /*all_answered*/) { storing->done(""); });
  } else if (storing->answers == storing->asked.size()) {
    storing->is_over = true;
    storing->done(storing->failure.empty() ? "too few workers can write" : storing->failure);
  }
}

void BlobDirectory::hedge_later(const std::shared_ptr<Storing>& storing, int times) {
  const auto chunks = static_cast<int64_t>(divide_up(storing->name.bytes(), kBlobChunkBytes));
  const auto hedge = [this, unfinished = std::weak_ptr(storing), times] {
    const std::shared_ptr<Storing> slow = unfinished.lock();
    if (!slow || slow->is_over) return;
    Workers others = choose_holders(slow->name, slow->synced, slow->asked);
    std::erase_if(others, [&](WorkerNumber worker) {
      return !fits_on(worker, blob_id(slow->name), slow->name.bytes());
    });
    upload(slow, others);
    if (times > 1) hedge_later(slow, times - 1);
  };
  context_.runtime.after(chunks * kPatienceForAChunk, lifetime_.guard(hedge));
}

}  // namespace ferry
