#include "client/bake/farm_bake.h"

#include <set>
#include <thread>

#include "bake/partition.h"
#include "base/system/loader_pages.h"
#include "client/bake/round_share.h"
#include "protocol/wire/bake_terms.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;
using Step = BakePlan::Step;

constexpr int kMaxFruitlessRounds = 5;
constexpr uint64_t kMostSendingMemory = 512 * kMegabyte;
// A reader that has less keeps no meshes, and needs it all for the importer and for images.
constexpr uint64_t kAmpleMemory = kGigabyte;
// The bar's shares. Baking takes the rest.
constexpr double kReadingShare = 0.15;
constexpr double kSendingShare = 0.3;

bool is_empty(const BakeTask& task) { return task.weight() == 0; }

uint64_t bytes_of_blobs(const ScenePart& part) {
  uint64_t bytes = 0;
  for (const RegionSummary& region : part.regions) bytes += region.bytes;
  for (const Asset& asset : part.assets) bytes += asset.bytes;
  return bytes;
}

}  // namespace

BlobId FarmBake::Kept::put(ByteView blob) {
  const std::lock_guard lock(mutex);
  blobs.emplace_back(blob.begin(), blob.end());
  return BlobId::of(blob);
}

FarmBake::FarmBake(FarmClient& farm, ReaderGroup& readers, BakePlan::Source source,
                   BakeOptions options, OnProgress on_progress)
    : farm_(farm),
      readers_(readers),
      on_progress_(std::move(on_progress)),
      sending_memory_(clamp(options.memory / 16, BakeRound::kLeastMemory, kMostSendingMemory)) {
  options.already_held = settle_memory() + sending_memory_;
  options.kept_source = options.memory >= kAmpleMemory ? options.memory / 4 : 0;
  auto plan = std::make_unique<BakePlan>(watched(std::move(source)), options, least_task_memory(),
                                         own_, readers);
  source_plan_ = plan.get();
  plan_ = std::move(plan);
}

FarmBake::FarmBake(FarmClient& farm, ReaderGroup& readers, std::unique_ptr<TaskPlan> plan,
                   OnProgress on_progress)
    : farm_(farm), readers_(readers), on_progress_(std::move(on_progress)), plan_(std::move(plan)) {
  find_baked({});
}

BakeProgress FarmBake::progress() const {
  BakeProgress progress = progress_;
  if (source_plan_ != nullptr) {
    progress.files = source_plan_->file_count();
    progress.files_read = source_plan_->files_read();
  }
  return progress;
}

BakePlan::Source FarmBake::watched(BakePlan::Source source) {
  source.on_progress = [this](Step step, double fraction) {
    show([&](BakeProgress& progress) {
      progress.activity = step == Step::kSending ? "sending" : "reading";
      if (step == Step::kSampling) progress.fraction = kReadingShare * fraction;
      if (step == Step::kSumming) progress.fraction = kReadingShare * (1 + fraction);
    });
  };
  return source;
}

void FarmBake::show(const std::function<void(BakeProgress&)>& change) {
  const std::lock_guard lock(mutex_);
  change(progress_);
  on_progress_(progress_);
}

pb::ApiResponse FarmBake::find_baked(pb::FindBakedRequest search) {
  pb::ApiRequest request;
  *request.mutable_find_baked() = std::move(search);
  request.mutable_find_baked()->set_bake(readers_.id());
  pb::ApiResponse response = farm_.call(request);
  bakers_.assign(response.bakers().begin(), response.bakers().end());
  if (bakers_.empty()) throw RefusedForNow("the farm has no worker that can write");
  return response;
}

uint64_t FarmBake::least_task_memory() {
  find_baked({});
  return std::ranges::min(bakers_, {}, &pb::BakerInfo::task_memory).task_memory();
}

std::string FarmBake::obstacle() const {
  for (size_t task = 0; task < plan_->tasks().size(); ++task) {
    const auto lent = [&](const pb::BakerInfo& b) { return memory_lent(b, plan_->tasks()[task]); };
    const uint64_t memory = plan_->tasks()[task].memory();
    if (std::ranges::none_of(bakers_, [&](const pb::BakerInfo& b) { return lent(b) >= memory; })) {
      const uint64_t most = lent(std::ranges::max(bakers_, {}, lent));
      return fmt::format("{} needs {} of memory, and no worker lends more than {}",
                         plan_->describe(task), format_size(memory), format_size(most));
    }
  }
  return {};
}

// Of tasks with one key, only the first. An unread image has no key yet.
std::vector<size_t> FarmBake::unmade() const {
  std::vector<size_t> wanted;
  std::set<BlobId> keys;
  for (size_t index = 0; index < plan_->tasks().size(); ++index) {
    const BakeTask& task = plan_->tasks()[index];
    if (is_empty(task) || made_.contains(task.key())) continue;
    if (task.is_unread() || keys.insert(task.key()).second) wanted.push_back(index);
  }
  return wanted;
}

void FarmBake::note_made(size_t task, const std::string& part, uint32_t worker) {
  const std::lock_guard lock(mutex_);
  made_[plan_->tasks()[task].key()] = {
      decode_part(Bytes(part.begin(), part.end()), "a part of the scene"), worker};
}

// Each request has keys from all over the scene. If the first finds nothing, the rest would find
// too little to be worth a call to every worker.
void FarmBake::look_for_receipts() {
  std::vector<size_t> wanted = unmade();
  std::erase_if(wanted, [&](size_t task) { return plan_->tasks()[task].is_unread(); });
  if (wanted.empty()) find_baked({});  // For the list of workers.
  const size_t requests = divide_up(wanted.size(), kMaxKeysPerRequest);
  for (size_t first = 0; first < requests; ++first) {
    std::vector<BlobId> keys;
    for (size_t i = first; i < wanted.size(); i += requests)
      keys.push_back(plan_->tasks()[wanted[i]].key());
    pb::FindBakedRequest search;
    search.set_keys(pack_ids(keys));
    const pb::ApiResponse response = find_baked(std::move(search));
    if (first == 0 && response.outcomes().empty()) return;
    for (const pb::BakeOutcome& found : response.outcomes()) {
      if (found.task() < keys.size())
        note_made(wanted[first + found.task() * requests], found.part(), found.worker());
    }
  }
}

// It counts no more than is sure to be needed. Cells may pack to a third of their weight, and
// generated ones to half. An unread image may be on the farm already, unless nothing else of the
// scene is.
void FarmBake::check_room_for(std::span<const size_t> wanted) {
  pb::FindBakedRequest scene;
  for (const BakeTask& task : plan_->tasks()) {
    if (task.kind == BakeTask::Kind::kGenerated)
      scene.set_geometry_bytes(scene.geometry_bytes() +
                               task.items.primitives() * kTypicalTriangleBytes / 2);
  }
  for (const size_t index : wanted) {
    const BakeTask& task = plan_->tasks()[index];
    if (task.is_unread() && !made_.empty()) continue;
    const bool is_exact = task.is_image() || task.kind == BakeTask::Kind::kGenerated;
    scene.set_new_bytes(scene.new_bytes() + task.weight() / (is_exact ? 1 : 3));
  }
  if (scene.new_bytes() > 0) find_baked(std::move(scene));
}

RoundOrders FarmBake::deal(std::span<const size_t> wanted) const {
  std::vector<pb::BakerInfo> trusted = bakers_;
  std::erase_if(trusted, [&](const pb::BakerInfo& b) { return troubles_.contains(b.worker()); });
  if (trusted.empty()) trusted = bakers_;
  Dealt made;
  for (size_t task = 0; task < plan_->tasks().size(); ++task) {
    if (const auto found = made_.find(plan_->tasks()[task].key()); found != made_.end())
      made[task] = found->second.worker;
  }
  RoundOrders orders{draw_number(), hash_of_plan(*plan_)};
  for (const auto& [task, worker] : deal_round(*plan_, wanted, trusted, made)) {
    (plan_->tasks()[task].is_image() ? orders.images : orders.geometry)[task] = worker;
    if (plan_->tasks()[task].is_unread()) orders.unread.insert(task);
  }
  return orders;
}

BakeRound::Context FarmBake::context_of(const RoundOrders& orders) {
  const auto weight_of = [&](const Dealt& dealt) {
    double weight = 0;
    for (const auto& entry : dealt)
      weight += static_cast<double>(plan_->tasks()[entry.first].weight());
    return weight;
  };
  // Chunks are about as large as what is baked from them. Only the driver sees cells being baked.
  const double to_send = (weight_of(orders.geometry) + weight_of(orders.images)) / readers_.count();
  const double to_bake = weight_of(orders.geometry) + weight_of(orders.images) / readers_.count();
  const double left = 1 - progress_.fraction;
  const auto advance = [left](BakeProgress& progress, double share, uint64_t bytes, double of) {
    progress.fraction =
        min(1.0, progress.fraction + left * share * static_cast<double>(bytes) / of);
  };

  const auto on_sent = [=, this](uint64_t bytes) {
    show([&](BakeProgress& progress) {
      progress.sent_bytes += bytes;
      advance(progress, kSendingShare, bytes, to_send);
    });
  };
  const auto on_baked = [=, this, geometry = orders.geometry, images = orders.images](
                            size_t index, const std::string& part) {
    const BakeTask& task = plan_->tasks()[index];
    note_made(index, part, (task.is_image() ? images : geometry).at(index));
    show([&](BakeProgress& progress) {
      progress.activity = "baking";
      progress.baked_bytes += bytes_of_blobs(made_.at(task.key()).part);
      advance(progress, 1 - kSendingShare, task.weight(), to_bake);
    });
  };
  const auto on_trouble = [this](uint32_t worker, const std::string& why) {
    const std::lock_guard lock(mutex_);
    troubles_[worker] = why;
  };
  return {farm_, *plan_, readers_.id(), sending_memory_, {on_sent, on_baked, on_trouble}};
}

// The cells are baked while the images are being read. It gives up if another reader takes over.
void FarmBake::drive_round(const RoundOrders& orders) {
  troubles_.clear();
  const BakeRound::Context context = context_of(orders);
  RoundShare share(readers_, *plan_, orders, context);
  const auto await = [&](bool (RoundShare::*step)()) {
    for (; readers_.drives(); readers_.await_news()) {
      share.announce();
      if ((share.*step)()) return true;
    }
    return false;
  };
  BakeRound round(context, orders.round, orders.geometry);
  round.run([&] {
    if (readers_.count() == 1) {
      share.feed_alone(round);
    } else {
      if (!await(&RoundShare::send_geometry)) return;
      std::optional<Delivered> delivered = share.delivered();
      for (const auto& [task, worker] : orders.geometry) {
        if (delivered && !delivered->failed_workers.contains(worker))
          round.order(task, delivered->chunks[task]);
      }
    }
    await(&RoundShare::bake_images);
  });
  readers_.post({});
}

// Serves the driver's rounds, until the scene is pushed or this reader is the driver.
void FarmBake::follow() {
  std::optional<RoundShare> share;
  for (; !readers_.drives() && !pushed_by_another(); readers_.await_news()) {
    const uint64_t round = readers_.notice().round;
    if (round == 0) continue;
    if (!share || share->round() != round) {
      const std::optional<RoundOrders> orders = RoundShare::look_up(readers_, round, *plan_);
      if (!orders) continue;
      share.emplace(readers_, *plan_, *orders, context_of(*orders));
    }
    share->send_geometry();
    share->bake_images();
  }
}

std::optional<pb::SceneInfo> FarmBake::pushed_by_another() const {
  const Bytes noticed = readers_.notice().scene;
  pb::SceneInfo scene;
  if (noticed.empty() || !scene.ParseFromString(std::string(text_of(noticed)))) return std::nullopt;
  return scene;
}

// Returns whether every task is made.
bool FarmBake::make_the_rest() {
  size_t left_before = SIZE_MAX;
  for (int fruitless = 0;;) {
    follow();
    if (pushed_by_another()) return false;
    plan_->learn_of_images();
    look_for_receipts();
    const std::vector<size_t> wanted = unmade();
    if (wanted.empty()) return true;
    if (!obstacle().empty()) return false;
    // A round that only reads an image has still done something.
    const size_t left = wanted.size() + std::ranges::count_if(plan_->tasks(), &BakeTask::is_unread);
    fruitless = left < left_before ? 0 : fruitless + 1;
    left_before = left;
    if (fruitless == kMaxFruitlessRounds) {
      throw RefusedForNow("the farm cannot finish the bake ({}); the same command will resume",
                          troubles_.empty() ? "its workers fail" : troubles_.begin()->second);
    }
    std::this_thread::sleep_for(fruitless * 1s);
    if (!is_admitted_) check_room_for(wanted);
    drive_round(deal(wanted));
  }
}

std::optional<SceneDescription> FarmBake::bake() {
  if (!make_the_rest()) return std::nullopt;
  std::vector<ScenePart> parts;
  for (const BakeTask& task : plan_->tasks())
    parts.push_back(is_empty(task) ? ScenePart{} : made_.at(task.key()).part);
  return plan_->join(parts);
}

pb::SceneInfo FarmBake::push(Bytes index, const Naming& naming,
                             const OnUploadProgress& on_progress) {
  own_.blobs.push_back(std::move(index));
  for (;;) {
    readers_.begin_push();
    const pb::ApiResponse response = push_index(farm_, own_.blobs, naming, on_progress);
    if (response.wanted().empty()) return response.scene();
    is_admitted_ = true;
    std::set<BlobId> lost;
    for (const pb::WantedBlob& wanted : response.wanted()) lost.insert(blob_id(wanted.blob()));
    const size_t undone = std::erase_if(made_, [&](const auto& entry) {
      return std::ranges::any_of(blobs_of(entry.second.part),
                                 [&](const BlobId& id) { return lost.contains(id); });
    });
    if (undone == 0) throw Failure("the farm wants a blob that is no part of the scene");
    if (make_the_rest()) continue;
    if (const std::optional<pb::SceneInfo> scene = pushed_by_another()) return *scene;
    throw RefusedForNow("{}", obstacle());
  }
}

void FarmBake::finish(const pb::SceneInfo& scene) {
  const std::string encoded = scene.SerializeAsString();
  if (!pushed_by_another()) readers_.post({.scene = {encoded.begin(), encoded.end()}});
  pb::ApiRequest request;
  request.mutable_find_baked()->set_bake(readers_.id());
  request.mutable_find_baked()->set_is_over(true);
  farm_.ask_once(request);
}

}  // namespace ferry
