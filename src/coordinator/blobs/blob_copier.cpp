#include "coordinator/blobs/blob_copier.h"

#include "coordinator/copies/wanted_holders.h"

namespace ferry {
namespace {

constexpr size_t kMaxFetches = 16;
constexpr uint64_t kSmallBlobBytes = kBlobChunkBytes / kMaxFetches;
constexpr size_t kBlobsARound = 128;

}  // namespace

// One scan of the directory. It counts only for the workers that were leaving when it began.
struct BlobCopier::Round {
  bool strays_are_needed;
  std::map<WorkerNumber, std::shared_ptr<Count>> counts;
  std::map<WorkerNumber, size_t> relying;
  std::vector<BlobId> wanting;
  std::vector<BlobId> unseen;
};

WorkerNumber BlobCopier::outcast_with(const BlobId& id) const {
  const auto found = std::ranges::find_if(
      outcasts_, [&](WorkerNumber one) { return directory_.has_copy(id, one); });
  return found == outcasts_.end() ? kNoWorker : *found;
}

// It does not wait for a holder that is down. If that returns, its copy is collected as surplus.
bool BlobCopier::mend(const pb::BlobRef& blob, Need need, const Archive& archive) {
  const BlobId id = blob_id(blob);
  const BlobDirectory::Workers holders = directory_.holders(id);
  const bool is_carried = holders.empty() && (archive || !context_.store.find(id));
  const WorkerNumber from = is_carried && !archive ? outcast_with(id) : kNoWorker;
  if (transfers_.contains(id) || (is_carried && !archive && from == kNoWorker)) return true;
  if (from != kNoWorker) need = Need::kVital;
  const CopySet wanted = wanted_holders({.copies = membership_.wanted_copies(),
                                         .lot = id.low,
                                         .bytes = blob.bytes(),
                                         .need = need,
                                         .is_stored = context_.store.has(id),
                                         .is_for_the_store = !context_.store.has(id)},
                                        holders, membership_);
  const auto* const lacking = std::ranges::find_if(
      wanted, [&](WorkerNumber one) { return std::ranges::count(holders, one) == 0; });
  if (lacking == wanted.end()) return true;
  const bool goes_alone = is_carried && (!archive || blob.bytes() > kSmallBlobBytes);
  if (goes_alone ? !carrying_from_.insert(from).second : fetches_ == kMaxFetches) return false;
  if (!goes_alone) ++fetches_;

  Transfer& transfer = transfers_.try_emplace(id, context_.disks).first->second;
  transfer.to = *lacking;
  transfer.room.add(transfer.to, static_cast<int64_t>(blob.bytes()));
  const TransferDone done = lifetime_.guard([this, id, goes_alone, from](const std::string& error) {
    if (!error.empty()) context_.runtime.warn("cannot copy blob {}: {}", id.hex(), error);
    if (goes_alone) {
      carrying_from_.erase(from);
    } else {
      --fetches_;
    }
    context_.runtime.after(kReportDelay, lifetime_.guard([this, id] { transfers_.erase(id); }));
  });
  if (!is_carried) {
    pb::Request request;
    *request.mutable_copy_blob()->mutable_blob() = blob;
    for (const Address& source : directory_.sources(id))
      request.mutable_copy_blob()->add_sources(source);
    context_.endpoint.call(membership_[transfer.to].record.address(), std::move(request),
                           kMostSilence,
                           [done](const pb::Response& response) { done(response.error()); });
  } else if (archive) {
    restore(blob, archive, transfer.to, done);
  } else {
    carry(blob, from, transfer.to, done);
  }
  return true;
}

void BlobCopier::carry(const pb::BlobRef& blob, WorkerNumber from, WorkerNumber to,
                       const TransferDone& done) {
  const auto write = [this, blob, to](uint64_t offset, std::string data,
                                      const TransferDone& resume) {
    pb::Request request;
    request.set_reserve(directory_.reserve_for(blob_id(blob), to));
    pb::BlobChunk& chunk = *request.mutable_write_blob();
    *chunk.mutable_blob() = blob;
    chunk.set_offset(offset);
    chunk.set_data(std::move(data));
    context_.endpoint.call(membership_[to].record.address(), std::move(request), kChunkTimeout,
                           [resume](const pb::Response& response) { resume(response.error()); });
  };
  stream_blob(context_.endpoint, blob, {{membership_[from].record.address()}},
              lifetime_.guard(write), done);
}

void BlobCopier::restore(const pb::BlobRef& blob, const Archive& archive, WorkerNumber to,
                         const TransferDone& done) {
  const auto upload = [this, blob, to, done](Result<Bytes> text) {
    if (!text.value) return done(text.error);
    upload_blob(context_.endpoint, membership_[to].record.address(), blob,
                std::make_shared<const Bytes>(std::move(*text.value)), done);
  };
  archive(lifetime_.guard(upload));
}

std::optional<size_t> BlobCopier::count_relying_on(WorkerNumber worker) const {
  return counts_.contains(worker) ? counts_.at(worker)->blobs : std::nullopt;
}

// Another worker's copy may be about to be deleted as surplus because a leaving worker vouched for
// the blob. So all offers to delete are withdrawn before the count. A leaving worker is not asked
// to vouch, so that is needed only after a change of workers, and collection goes on beside a
// drain.
void BlobCopier::review(bool strays_are_needed) {
  const Instant now = context_.runtime.now();
  std::erase_if(unmended_, [&](const pb::BlobRef& blob) { return mend(blob, Need::kRepair); });
  std::erase_if(counts_, [&](const auto& entry) {
    return !membership_.is_departing(entry.first) ||
           membership_[entry.first].departure != entry.second->departure;
  });
  for (const WorkerNumber worker : membership_.departing()) {
    if (!counts_.contains(worker))
      counts_[worker] = std::make_shared<Count>(Count{membership_[worker].departure});
  }
  // Such a worker may be about to gain a copy that the directory does not list yet.
  for (const auto& entry : transfers_) counts_.erase(entry.second.to);
  if (std::ranges::none_of(counts_, [](const auto& entry) { return entry.second->blobs > 0U; }))
    last_without_blobs_ = now;
  if (now < next_round_) return;

  outcasts_.clear();
  for (const auto& [name, worker] : membership_.known()) {
    if (!membership_.is_up(worker) && membership_.seems_to_run(worker) &&
        (membership_[worker].has_notice || now - membership_[worker].down_since >= kRepairDelay))
      outcasts_.push_back(worker);
  }
  if (counts_.empty() && outcasts_.empty() && !context_.store.is_out_of_reach &&
      membership_.spared(Chore::kStore).empty())
    return;
  next_round_ = Instant::max();
  const auto round = std::make_shared<Round>(Round{strays_are_needed, counts_});
  const auto scan = [this, round, revision = membership_.revision()](bool all_answered) {
    if (!all_answered) round->counts.clear();
    if (!round->counts.empty()) offers_withdrawn_at_ = revision;
    directory_.scan(
        lifetime_.guard([this, round](const BlobId& id, std::span<const BlobTable::Copy> copies) {
          visit(*round, id, copies);
        }),
        lifetime_.guard([this, round] { finish(*round); }));
  };
  directory_.catch_up(outcasts_, [](bool /*all_answered*/) {});
  if (counts_.empty()) return directory_.when_complete(lifetime_.guard([scan] { scan(true); }));
  using Offers = BlobListings::Offers;
  directory_.catch_up(
      membership_.up(), lifetime_.guard(scan),
      offers_withdrawn_at_ == membership_.revision() ? Offers::kKeep : Offers::kWithdraw);
}

// A worker that is released has no heir but the store, and waits only for what belongs there.
bool BlobCopier::relies_on(WorkerNumber worker, const BlobId& id, bool strays_are_needed) const {
  const StoreCatalog& store = context_.store;
  const Member& leaver = membership_[worker];
  if (store.keeps_safe(id) && !store.is_unseen_since(id, leaver.departure)) return false;
  if (leaver.is_released) return context_.holds.belongs_in_the_store(id);
  return directory_.count_copies(id) < membership_.copies_to_leave(worker) &&
         (context_.holds.is_needed(id) ||
          (strays_are_needed && context_.holds.is_kept_as_a_stray(id)));
}

void BlobCopier::visit(Round& round, const BlobId& id,
                       std::span<const BlobTable::Copy> copies) const {
  // Most of a leaver's blobs are in regions, which the plans move.
  const bool is_overdue = context_.runtime.now() - last_without_blobs_ >= kLeastSilence;
  // No plan repairs the copies of a texture that the store has.
  bool wants_a_copy = context_.store.is_out_of_reach && context_.store.has(id) &&
                      directory_.count_copies(id) < membership_.wanted_copies() &&
                      !directory_.holders(id).empty() && context_.holds.is_needed(id);
  wants_a_copy |= !membership_.spared(Chore::kStore).empty() && !context_.store.has(id) &&
                  membership_.are_all_spared(directory_.holders(id), Chore::kStore) &&
                  context_.holds.is_needed(id);
  bool is_unseen = false;
  for (const BlobTable::Copy& copy : copies) {
    if (round.counts.contains(copy.worker)) {
      if (!relies_on(copy.worker, id, round.strays_are_needed)) continue;
      ++round.relying[copy.worker];
      const Member& leaver = membership_[copy.worker];
      is_unseen |= context_.store.is_unseen_since(id, leaver.departure);
      wants_a_copy |= is_overdue && !context_.store.keeps_safe(id) && !leaver.is_released;
    } else if (!membership_.is_up(copy.worker) && std::ranges::count(outcasts_, copy.worker) > 0) {
      wants_a_copy |= directory_.holders(id).empty() && context_.holds.is_needed(id) &&
                      !context_.store.keeps_safe(id);
    }
  }
  if (wants_a_copy) round.wanting.push_back(id);
  if (is_unseen) round.unseen.push_back(id);
}

// Only its holders know a blob's size. The choice is random, so that blobs that cannot be read do
// not starve the others.
void BlobCopier::finish(Round& round) {
  next_round_ = context_.runtime.now() + kCostlyPeriod / 2;
  for (const auto& [worker, count] : round.counts) count->blobs = round.relying[worker];
  unseen_ = std::move(round.unseen);
  std::map<WorkerNumber, std::vector<BlobId>> questions;
  std::vector<BlobId>& ids = round.wanting;
  for (size_t asked = 0; asked < kBlobsARound && !ids.empty(); ++asked, ids.pop_back()) {
    std::swap(ids.back(), ids[context_.runtime.random() % ids.size()]);
    BlobDirectory::Workers holders = directory_.holders(ids.back());
    if (holders.empty()) holders = {outcast_with(ids.back())};
    for (const WorkerNumber holder : holders) questions[holder].push_back(ids.back());
  }
  questions.erase(kNoWorker);
  const auto list = [this](const BlobDirectory::Vouchers& vouchers) {
    unmended_.clear();
    for (const auto& [id, voucher] : vouchers) unmended_.push_back(blob_ref(id, voucher.bytes));
  };
  directory_.ask_to_vouch(questions, BlobDirectory::Proof::kListed, lifetime_.guard(list));
}

}  // namespace ferry
