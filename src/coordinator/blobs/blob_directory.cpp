#include "coordinator/blobs/blob_directory.h"

#include "coordinator/copies/wanted_holders.h"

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
  bool is_new_data = false;  // If so, it must not settle for one domain because another is lost.
  Workers asked;
  Workers synced;
  size_t answers = 0;
  bool is_over = false;
  std::string failure = "too few workers can write";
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
  if (const std::optional<StoredBlob> stored = context_.store.find(id))
    addresses.push_back(address_in_store(context_.store.keys().of(*stored)));
  return addresses;
}

BlobDirectory::Workers BlobDirectory::witnesses(const BlobId& id, WorkerNumber except) const {
  Workers workers = table_.holders(id);
  std::erase_if(workers, [&](WorkerNumber w) { return w == except || !membership_.is_staying(w); });
  if (workers.size() <= membership_.most_copies()) return workers;
  std::swap(workers[0], workers[context_.runtime.random() % workers.size()]);
  std::set<std::string_view> domains;
  for (auto next = workers.begin(); next != workers.begin() + membership_.most_copies(); ++next) {
    const auto apart = std::find_if(next, workers.end(), [&](WorkerNumber worker) {
      return domains.insert(membership_[worker].record.domain()).second;
    });
    if (apart != workers.end()) std::iter_swap(next, apart);
  }
  workers.resize(membership_.most_copies());
  return workers;
}

void BlobDirectory::confirm(const std::vector<BlobId>& ids, Proof proof,
                            std::function<void(Vouchers)> done) {
  when_complete([this, ids, proof, done = std::move(done)] {
    std::map<WorkerNumber, std::vector<BlobId>> questions;
    for (const BlobId& id : ids) {
      for (const WorkerNumber worker : witnesses(id)) questions[worker].push_back(id);
    }
    ask_to_vouch(questions, proof, done);
  });
}

void BlobDirectory::ask_to_vouch(const std::map<WorkerNumber, std::vector<BlobId>>& questions,
                                 Proof proof, std::function<void(Vouchers)> done) {
  if (questions.empty()) return done({});
  const auto vouchers = std::make_shared<Vouchers>();
  const auto count_one = countdown(
      questions.size(), [vouchers, done = std::move(done)] { done(std::move(*vouchers)); });
  for (const auto& [worker, ids] : questions) {
    pb::Request request;
    request.mutable_vouch()->set_ids(pack_ids(ids));
    request.mutable_vouch()->set_only_checked(proof == Proof::kChecked);
    const pb::WorkerRecord& record = membership_[worker].record;
    const auto hear = [this, vouchers, count_one, worker = worker,
                       session = record.session()](const pb::Response& response) {
      if (membership_[worker].record.session() == session) {
        for (int i = 0; const BlobId& id : unpack_ids(response.data())) {
          (*vouchers)[id].workers.push_back(worker);
          if (i < response.sizes_size()) (*vouchers)[id].bytes = response.sizes(i++);
        }
      }
      count_one();
    };
    context_.endpoint.call(record.address(), std::move(request), kLeastSilence,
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
          if (context_.store.has(id)) found.emplace_back(id, BlobLocations::kTheStore);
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
Need BlobDirectory::need_of(const BlobId& id) const {
  return context_.holds.is_held(id) ? Need::kAdmitted : Need::kNew;
}

uint64_t BlobDirectory::reserve_for(const BlobId& id, WorkerNumber worker) const {
  return context_.disks.reserve(worker, need_of(id));
}

bool BlobDirectory::fits_on(WorkerNumber worker, const pb::BlobRef& blob) const {
  return context_.disks.fits(worker, blob.bytes(), need_of(blob_id(blob)));
}

// It is asked for each chunk, so it goes by whether a disk has room, and not by how much.
CopySet BlobDirectory::choose_holders(const pb::BlobRef& blob, const Workers& have,
                                      const Workers& passed_over) const {
  const auto reluctance = [&](WorkerNumber worker) {
    if (std::ranges::count(passed_over, worker) > 0) return std::numeric_limits<double>::infinity();
    if (context_.disks.fits(worker, blob.bytes(), Need::kNew)) return 0.0;
    if (fits_on(worker, blob)) return 0.5;
    return context_.disks.fits(worker, blob.bytes(), Need::kJob) ? 1.0 : 2.0;
  };
  return wanted_holders({.copies = membership_.wanted_copies(),
                         .lot = blob_id(blob).low,
                         .reluctance = reluctance,
                         .is_steady = true},
                        have, membership_);
}

void BlobDirectory::require_room_for(const pb::BlobRef& blob, bool may_be_stale) const {
  for (const WorkerNumber worker : choose_holders(blob)) {
    if (fits_on(worker, blob)) continue;
    if (may_be_stale) context_.disks.confirm_shortage(blob.id(), membership_.writable());
    const uint64_t free_bytes = context_.disks[worker].free;
    const uint64_t reserve =
        context_.disks.shortage_of({{worker, blob.bytes()}}, need_of(blob_id(blob))).kept;
    context_.disks.pressure.want((max(blob.bytes() + reserve, free_bytes) - free_bytes) *
                                 membership_.writable().size());
    throw NoRoom(fmt::format(
        "the disks are full: that of {} has {} free, and must keep {} for jobs and repairs",
        membership_[worker].record.name(), format_size(free_bytes), format_size(reserve)));
  }
}

void BlobDirectory::store_common(const std::shared_ptr<const Bytes>& blob, const pb::BlobRef& name,
                                 const TransferDone& done) {
  const CopySet workers = choose_holders(name);
  if (workers.size() < membership_.copies()) return done("too few workers can write");
  const auto storing = std::make_shared<Storing>(Storing{blob, name, done, workers.size()});
  storing->is_new_data = membership_.can_take_new_data();
  for (const WorkerNumber worker : workers) upload(storing, worker);
  hedge_later(storing, kMostHedges);
}

void BlobDirectory::upload(const std::shared_ptr<Storing>& storing, WorkerNumber worker) {
  storing->asked.push_back(worker);
  const pb::WorkerRecord& record = membership_[worker].record;
  const auto hear = [this, storing, worker, session = record.session()](std::string error) {
    if (storing->is_over) return;
    if (error.empty() && membership_[worker].record.session() != session) error = "restarted";
    if (error.empty()) {
      storing->synced.push_back(worker);
    } else {
      storing->failure = fmt::format("worker {}: {}", membership_[worker].record.name(), error);
    }
    const bool is_saved = membership_.copies_among(storing->synced) >= storing->copies &&
                          (!storing->is_new_data || membership_.can_take_new_data());
    storing->is_over = is_saved || ++storing->answers == storing->asked.size();
    if (is_saved) return catch_up(storing->synced, [storing](bool) { storing->done(""); });
    if (storing->is_over) storing->done(storing->failure);
  };
  upload_blob(context_.endpoint, record.address(), storing->name, storing->blob,
              lifetime_.guard(hear));
}

void BlobDirectory::hedge_later(const std::shared_ptr<Storing>& storing, int times) {
  const auto chunks = static_cast<int64_t>(divide_up(storing->name.bytes(), kBlobChunkBytes));
  const auto hedge = [this, unfinished = std::weak_ptr(storing), times] {
    const std::shared_ptr<Storing> slow = unfinished.lock();
    if (!slow || slow->is_over) return;
    for (const WorkerNumber other : choose_holders(slow->name, slow->synced, slow->asked)) {
      if (std::ranges::count(slow->asked, other) == 0 && fits_on(other, slow->name))
        upload(slow, other);
    }
    if (times > 1) hedge_later(slow, times - 1);
  };
  context_.runtime.after(chunks * kPatienceForAChunk, lifetime_.guard(hedge));
}

}  // namespace ferry
