#include "coordinator/blobs/shot_store.h"

namespace ferry {
namespace {

constexpr size_t kBlobsPerTick = 256;
// A blob that no worker has may yet be saved from one's memory, or be submitted again.
constexpr Duration kTimeToTurnUp = 45s;
constexpr uint64_t kLargeShotBytes = 64 * kKilobyte;
// Compressed. A shot of this size stays in etcd until its job expires.
constexpr uint64_t kSmallShotBytes = 4 * kKilobyte;

// Returns the sizes of a job's shot, light cache and images, except the images of its scene.
std::map<BlobId, uint64_t> own_blobs(const pb::JobRecord& job) {
  std::map<BlobId, uint64_t> sizes = {{blob_id(job.shot()), job.shot().bytes()}};
  for (int i = static_cast<int>(job.scene_images()); i < job.images_size(); ++i)
    sizes[blob_id(job.images(i))] = job.images(i).bytes();
  if (const std::optional<BlobId> cache = BlobId::parse(job.light_cache().id()))
    sizes[*cache] = job.light_cache().bytes();
  return sizes;
}

}  // namespace

bool ShotStore::is_for_etcd(const pb::JobRecord& job) {
  return job.format() <= kLatestJobFormat &&
         (!job.transient() || job.sequence() != 0 || job.shot().bytes() < kLargeShotBytes);
}

bool ShotStore::Blob::is_needed(const IsUnfinished& is_unfinished) const {
  return std::ranges::any_of(jobs, [&](const auto& job) { return is_unfinished(job.second); });
}

void ShotStore::add(const pb::JobRecord& job) {
  for (const auto& [id, bytes] : own_blobs(job)) {
    const auto [entry, is_new] = blobs_.try_emplace(id, Blob{bytes});
    if (is_new) bytes_ += bytes;
    entry->second.jobs.emplace(place_of(job), job.number());
    Blob& blob = entry->second;
    blob.is_light_cache = id.hex() == job.light_cache().id();
    blob.is_for_the_store |= !job.transient() || (!blob.is_light_cache &&
                                                  (!is_for_etcd(job) || id != blob_id(job.shot())));
  }
  for (const auto& entry : own_blobs(job)) recharge(blobs_.at(entry.first));
  Blob& shot = blobs_.at(blob_id(job.shot()));
  shot.is_shot = true;
  shot.artist = job.artist();
  if (is_for_etcd(job)) shot.next_recording = {};
}

void ShotStore::remove(const pb::JobRecord& job) {
  for (const auto& entry : own_blobs(job)) {
    Blob& blob = blobs_.at(entry.first);
    blob.jobs.erase({place_of(job), job.number()});
    recharge(blob);
    if (!blob.jobs.empty()) continue;
    bytes_ -= blob.bytes;
    blobs_.erase(entry.first);
    losses_.erase(entry.first);
    recorded_.erase(entry.first);
  }
}

// Each place in the queue has some room of its own, which a shot is never refused.
bool ShotStore::needs_shared_room(const RecordedShots::Packed& packed) const {
  const uint64_t room_of_a_place = kRoomInEtcd / 4 / context_.options.limits.unfinished_jobs;
  return packed->size() > max(kSmallShotBytes, room_of_a_place);
}

// As with the farm's other limits (admission.h), an artist must have less than is left, and gets
// half at most.
void ShotStore::check_share(const pb::JobRecord& job, const RecordedShots::Packed& packed,
                            const IsUnfinished& is_unfinished) const {
  if (recorded_.has(blob_id(job.shot())) || !needs_shared_room(packed)) return;
  const auto stays = [&](uint32_t other) {
    return other != job.supersedes() && is_unfinished(other);
  };
  uint64_t all = 0;
  uint64_t own = 0;
  for (const auto& [id, other] : recorded_.all()) {
    const auto blob = blobs_.find(id);
    if (blob == blobs_.end() || !blob->second.is_needed(stays)) continue;
    all += other->size();
    if (blob->second.artist == job.artist()) own += other->size();
  }
  if (own == 0 || (all + own < kRoomInEtcd && own + packed->size() <= kRoomInEtcd / 2)) return;
  throw NoRoom(
      fmt::format("compressed, the shots of {}'s unfinished jobs take {}, and the rest of "
                  "the {} that etcd has for them is kept for other artists",
                  job.artist(), format_size(own), format_size(kRoomInEtcd)));
}

void ShotStore::record(const BlobId& shot, const RecordedShots::Packed& packed,
                       const IsUnfinished& is_unfinished, bool was_admitted) {
  if (recorded_.has(shot)) return;
  const auto is_full_without = [&](uint64_t freed) {
    return recorded_.bytes() - freed + packed->size() > kRoomInEtcd;
  };
  std::multimap<uint64_t, BlobId, std::greater<>> spare;
  uint64_t spare_bytes = 0;
  for (auto next = recorded_.all().begin(); is_full_without(0) && next != recorded_.all().end();
       ++next) {
    const uint64_t bytes = next->second->size();
    const auto blob = blobs_.find(next->first);
    if (bytes <= kSmallShotBytes || (blob != blobs_.end() && blob->second.is_needed(is_unfinished)))
      continue;
    spare.emplace(bytes, next->first);
    spare_bytes += bytes;
  }
  if (is_full_without(spare_bytes) && needs_shared_room(packed) && !was_admitted) {
    throw NoRoom(
        fmt::format("compressed, the shot takes {}, and those of unfinished jobs {} of the {} "
                    "that etcd has for them",
                    format_size(packed->size()), format_size(recorded_.bytes() - spare_bytes),
                    format_size(kRoomInEtcd)));
  }
  for (auto next = spare.begin(); next != spare.end() && is_full_without(0); ++next)
    recorded_.erase(next->second);
  recorded_.record(shot, packed);
}

// For a job that came without its shot's text: a refinement, one that was taken back from the
// workers, or one that an earlier version took.
void ShotStore::record_from_a_worker(const pb::BlobRef& shot, const IsUnfinished& is_unfinished) {
  const BlobId id = blob_id(shot);
  is_recording_ = true;
  const auto keep = [this, id, is_unfinished](const Result<RecordedShots::Packed>& packed) {
    is_recording_ = false;
    if (!blobs_.contains(id)) return;
    blobs_.at(id).next_recording = context_.runtime.now() + kRepairDelay;
    try {
      if (packed.value) record(id, *packed.value, is_unfinished);
    } catch (const NoRoom& refusal) {
      blobs_.at(id).next_recording = context_.runtime.now() + kBootingTime;
      context_.runtime.warn("only workers have the shot {}: {}", id.hex(), refusal.what());
    }
  };
  const auto pack = [this, keep](Result<Bytes> text) {
    if (!text.value) return keep({});
    context_.runtime.offload(
        Runtime::Pool::kCompute,
        [bytes = std::move(*text.value)] { return RecordedShots::pack(bytes); },
        lifetime_.guard(keep));
  };
  download_blob(context_.endpoint, shot, directory_.sources(id), lifetime_.guard(pack));
}

// A leader may have died between the records of a shot and of its job.
void ShotStore::erase_unowned_records() {
  if (has_erased_unowned_ || context_.may_lack_records) return;
  has_erased_unowned_ = true;
  for (const auto& entry : std::map(recorded_.all())) {
    if (!blobs_.contains(entry.first)) recorded_.erase(entry.first);
  }
}

bool ShotStore::is_at_hand(const BlobId& id) const {
  return recorded_.has(id) || context_.store.has(id) || !directory_.holders(id).empty();
}

BlobLoss ShotStore::loss_of(const pb::JobRecord& job) const {
  BlobLoss worst;
  for (const auto& entry : own_blobs(job)) {
    const auto loss = losses_.find(entry.first);
    if (loss != losses_.end() && !worst.is_final && !is_at_hand(entry.first)) worst = loss->second;
  }
  return worst;
}

bool ShotStore::awaits(WorkerNumber worker) const {
  return std::ranges::any_of(losses_, [&](const auto& loss) {
    return std::ranges::count(directory_.possible_holders(loss.first), worker) > 0;
  });
}

// Returns true if the blob is lost, or was until now.
bool ShotStore::review_loss(const BlobId& id, const Blob& blob) {
  if (is_at_hand(id) || blob.is_light_cache) return losses_.erase(id) > 0;
  const Instant now = context_.runtime.now();
  Loss& loss = losses_.try_emplace(id, Loss{{}, now, now}).first->second;
  const BlobDirectory::Workers awaited = directory_.possible_holders(id);
  // A worker that is only behind with its listing is no reason to start the wait again.
  const auto is_down = [&](WorkerNumber worker) { return !membership_.is_up(worker); };
  const bool may_be_stored =
      context_.store.exists() && (!context_.store.is_listed() || context_.store.find(id));
  if (std::ranges::any_of(awaited, is_down) || context_.may_lack_records || may_be_stored)
    loss.last_hope = now;
  // However long a store is out of reach, it has lost nothing by that.
  if (may_be_stored && (!context_.store.is_listed() || context_.store.is_out_of_reach))
    loss.since = now;
  loss.is_final = (awaited.empty() && now - loss.last_hope >= kTimeToTurnUp) ||
                  now - loss.since >= membership_.longest_wait();
  const std::string what = fmt::format(
      "{} (blob {})", blob.is_shot ? "its shot" : "an image that its shot names", id.hex());
  if (loss.is_final) {
    loss.why =
        fmt::format("{} was lost with every disk that had it; submit the same shot again", what);
  } else if (may_be_stored) {
    loss.why = fmt::format(
        "no worker that is up has {}, and the store has not given it; it waits for that, or for "
        "the same shot to be submitted again",
        what);
  } else if (awaited.empty()) {
    loss.why =
        fmt::format("no worker that is up has {}, nor any other; submit the same shot again", what);
  } else {
    loss.why = fmt::format(
        "no worker that is up has {}; it waits until {} are back or forgotten, or the "
        "same shot is submitted again",
        what, membership_.names_of(awaited));
  }
  return true;
}

uint64_t ShotStore::bytes_wanted_by(const pb::JobRecord& job) const {
  uint64_t wanted = 0;
  for (const auto& [id, bytes] : own_blobs(job)) wanted += blobs_.contains(id) ? 0 : bytes;
  return wanted;
}

void ShotStore::recharge(Blob& blob) {
  if (blob.payer) {
    if ((charges_[*blob.payer] -= blob.bytes) == 0) charges_.erase(*blob.payer);
    blob.payer.reset();
  }
  if (blob.jobs.empty()) return;
  blob.payer = blob.jobs.rbegin()->second;
  charges_[*blob.payer] += blob.bytes;
}

uint64_t ShotStore::bytes_charged_to(uint32_t job) const {
  const auto charge = charges_.find(job);
  return charge == charges_.end() ? 0 : charge->second;
}

void ShotStore::hasten(const pb::JobRecord& job, BlobCopier& copier) {
  const BlobId id = blob_id(job.shot());
  if (directory_.is_complete() && directory_.holders(id).empty() && recorded_.has(id) &&
      !context_.store.has(id))
    mend(id, blobs_.at(id), true, copier);
}

void ShotStore::review(BlobCopier& copier, const IsUnfinished& is_unfinished,
                       const std::function<void(uint32_t job)>& on_loss) {
  if (context_.runtime.now() < next_round_ || !directory_.is_complete()) return;
  erase_unowned_records();
  auto next = blobs_.upper_bound(reviewed_to_);
  for (size_t i = 0; i < kBlobsPerTick; ++i, ++next) {
    if (next == blobs_.end()) {
      reviewed_to_ = {};
      next_round_ = context_.runtime.now() + kUpkeepPeriod;
      return;
    }
    const auto& [id, blob] = *next;
    ++context_.blob_steps;
    if (review_loss(id, blob)) {
      for (const auto& job : blob.jobs) on_loss(job.second);
    }
    if (context_.runtime.now() >= blob.next_recording && !is_recording_ && !recorded_.has(id) &&
        !losses_.contains(id) && blob.is_needed(is_unfinished))
      record_from_a_worker(blob_ref(id, blob.bytes), is_unfinished);
    const bool is_stored = context_.store.has(id);
    if (!is_stored && blob.is_for_the_store && !directory_.holders(id).empty())
      context_.store.want(id);
    if (directory_.count_copies(id) < membership_.wanted_copies() &&
        (!is_stored || blob.is_needed(is_unfinished)) &&
        !mend(id, blob, blob.is_needed(is_unfinished), copier))
      return;
    reviewed_to_ = id;
  }
}

// A shot cannot be made again, so one of the usual size is copied even into the room of jobs.
bool ShotStore::mend(const BlobId& id, const Blob& blob, bool is_needed, BlobCopier& copier) {
  const pb::BlobRef name = blob_ref(id, blob.bytes);
  Need need = is_needed ? Need::kJob : Need::kRepair;
  if (blob.bytes <= kLargeShotBytes) need = Need::kVital;
  if (!recorded_.has(id)) return copier.mend(name, need);
  return copier.mend(name, need, std::bind_front(&ShotStore::read, this, name));
}

void ShotStore::read(const pb::BlobRef& shot, const std::function<void(Result<Bytes>)>& done) {
  const BlobId id = blob_id(shot);
  if (!recorded_.has(id))
    return download_blob(context_.endpoint, shot, directory_.sources(id), lifetime_.guard(done));
  context_.runtime.offload(
      Runtime::Pool::kCompute,
      [shot, packed = recorded_.all().at(id)] { return RecordedShots::unpack(*packed, shot); },
      lifetime_.guard([this, id, done](Result<Bytes> text) {
        if (!text.value) recorded_.erase(id);
        done(std::move(text));
      }));
}

}  // namespace ferry
