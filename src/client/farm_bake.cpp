#include "client/farm_bake.h"

#include <numeric>
#include <set>
#include <thread>

#include "bake/partition.h"
#include "client/bake_round.h"
#include "protocol/wire/bake_terms.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;
using Step = BakePlan::Step;

// Each reads the source again.
constexpr int kMaxFruitlessRounds = 5;
// The bar's shares. Baking takes the rest.
constexpr double kReadingShare = 0.15;
constexpr double kSendingShare = 0.3;

bool is_empty(const BakeTask& task) { return task.weight() == 0; }

uint64_t memory_lent(const pb::BakerInfo& baker, const BakeTask& task) {
  return task.kind == BakeTask::Kind::kGenerated ? baker.idle_memory() : baker.task_memory();
}

bool can_run(const pb::BakerInfo& baker, const BakeTask& task) {
  return task.memory() <= memory_lent(baker, task);
}

uint64_t bytes_of_blobs(const ScenePart& part) {
  uint64_t bytes = 0;
  for (const RegionSummary& region : part.regions) bytes += region.bytes;
  for (const Asset& asset : part.assets) bytes += asset.bytes;
  return bytes;
}

}  // namespace

std::map<size_t, uint32_t> deal_tasks(std::span<const BakeTask> tasks,
                                      std::span<const size_t> wanted,
                                      std::span<const pb::BakerInfo> bakers,
                                      const std::map<uint32_t, uint64_t>& made) {
  const auto has_made = [&](const pb::BakerInfo& baker) {
    return static_cast<double>(made.contains(baker.worker()) ? made.at(baker.worker()) : 0);
  };
  double to_deal = 0;
  for (const size_t task : wanted) to_deal += static_cast<double>(tasks[task].weight());
  double total = to_deal;
  double memory = 0;
  for (const pb::BakerInfo& baker : bakers) {
    total += has_made(baker);
    memory += static_cast<double>(baker.task_memory());
  }
  std::vector<double> reach;  // The sum of what the bakers up to each one lack.
  for (const pb::BakerInfo& baker : bakers) {
    const double share = total * static_cast<double>(baker.task_memory()) / memory;
    reach.push_back((reach.empty() ? 0 : reach.back()) + max(0.0, share - has_made(baker)));
  }

  std::map<size_t, uint32_t> workers;
  double dealt = 0;
  for (const size_t task : wanted) {
    const auto weight = static_cast<double>(tasks[task].weight());
    const size_t turn =
        std::ranges::lower_bound(reach, (dealt + weight / 2) / to_deal * reach.back()) -
        reach.begin();
    dealt += weight;
    for (size_t step = 0; step < bakers.size() && !workers.contains(task); ++step) {
      const pb::BakerInfo& baker = bakers[(turn + step) % bakers.size()];
      if (can_run(baker, tasks[task])) workers[task] = baker.worker();
    }
  }
  return workers;
}

BlobId FarmBake::Kept::put(ByteView blob) {
  const std::lock_guard lock(mutex);
  blobs.emplace_back(blob.begin(), blob.end());
  return BlobId::of(blob);
}

FarmBake::FarmBake(FarmClient& farm, BakePlan::Source source, const BakeOptions& options,
                   OnProgress on_progress)
    : farm_(farm),
      number_(draw_number()),
      on_progress_(std::move(on_progress)),
      plan_(std::make_unique<BakePlan>(watched(std::move(source)), options, least_task_memory(),
                                       own_)) {}

FarmBake::FarmBake(FarmClient& farm, std::unique_ptr<TaskPlan> plan, OnProgress on_progress)
    : farm_(farm),
      number_(draw_number()),
      on_progress_(std::move(on_progress)),
      plan_(std::move(plan)) {
  find_baked({});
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
  request.mutable_find_baked()->set_bake(number_);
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

// Of tasks with one key, only the first.
std::vector<size_t> FarmBake::unmade() const {
  std::vector<size_t> wanted;
  std::set<BlobId> keys;
  for (size_t index = 0; index < plan_->tasks().size(); ++index) {
    const BakeTask& task = plan_->tasks()[index];
    if (!is_empty(task) && !made_.contains(task.key()) && keys.insert(task.key()).second)
      wanted.push_back(index);
  }
  return wanted;
}

void FarmBake::note_made(size_t task, const std::string& part, uint32_t worker) {
  made_[plan_->tasks()[task].key()] = {
      decode_part(Bytes(part.begin(), part.end()), "a part of the scene"), worker};
}

// Each request has keys from all over the scene. If the first finds nothing, the rest would find
// too little to be worth a call to every worker.
void FarmBake::look_for_receipts() {
  const std::vector<size_t> wanted = unmade();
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

// Only generated tasks are counted, since only their sizes are known well enough to refuse a scene.
void FarmBake::check_room_for(std::span<const size_t> wanted) {
  pb::FindBakedRequest scene;
  for (const BakeTask& task : plan_->tasks())
    scene.set_geometry_bytes(scene.geometry_bytes() + task.triangles * kTypicalTriangleBytes);
  for (const size_t task : wanted)
    scene.set_new_bytes(scene.new_bytes() + plan_->tasks()[task].generated_bytes);
  if (scene.new_bytes() > 0) find_baked(std::move(scene));
}

// Regions stay where they are baked, so cells are dealt evenly by themselves.
std::map<size_t, uint32_t> FarmBake::deal(std::span<const size_t> wanted) const {
  std::vector<pb::BakerInfo> trusted = bakers_;
  std::erase_if(trusted, [&](const pb::BakerInfo& b) { return troubles_.contains(b.worker()); });
  if (trusted.empty()) trusted = bakers_;

  std::map<size_t, uint32_t> workers;
  for (const bool of_cells : {true, false}) {
    const auto is_meant = [&](const BakeTask& task) {
      return (task.kind == BakeTask::Kind::kCell) == of_cells;
    };
    std::map<uint32_t, uint64_t> made;
    for (const BakeTask& task : plan_->tasks()) {
      if (const auto found = made_.find(task.key()); found != made_.end() && is_meant(task))
        made[found->second.worker] += task.weight();
    }
    std::vector<size_t> meant;
    std::ranges::copy_if(wanted, std::back_inserter(meant),
                         [&](size_t task) { return is_meant(plan_->tasks()[task]); });
    std::vector<pb::BakerInfo> able = trusted;
    std::erase_if(able, [&](const pb::BakerInfo& baker) {
      return std::ranges::none_of(meant,
                                  [&](size_t t) { return can_run(baker, plan_->tasks()[t]); });
    });
    if (!able.empty()) workers.merge(deal_tasks(plan_->tasks(), meant, able, made));
  }
  return workers;
}

void FarmBake::run_round(std::span<const size_t> wanted) {
  const std::map<size_t, uint32_t> workers = deal(wanted);
  troubles_.clear();
  double weight = 0;
  for (const size_t task : wanted) weight += static_cast<double>(plan_->tasks()[task].weight());
  const double left = 1 - progress_.fraction;
  double sending = 0;  // Chunks are about as large as what is baked from them.

  const auto on_sent = [&](uint64_t bytes) {
    const double step = min(static_cast<double>(bytes) / weight, 1 - sending);
    sending += step;
    show([&](BakeProgress& progress) {
      progress.sent_bytes += bytes;
      progress.fraction += left * kSendingShare * step;
    });
  };
  const auto on_baked = [&](size_t index, const std::string& part) {
    const BakeTask& task = plan_->tasks()[index];
    note_made(index, part, workers.at(index));
    show([&](BakeProgress& progress) {
      progress.activity = "baking";
      progress.baked_bytes += bytes_of_blobs(made_.at(task.key()).part);
      progress.fraction += left * (1 - kSendingShare) * static_cast<double>(task.weight()) / weight;
    });
  };
  const auto on_trouble = [&](uint32_t worker, const std::string& why) { troubles_[worker] = why; };
  BakeRound(farm_, number_, *plan_, workers, {on_sent, on_baked, on_trouble}).run();
}

void FarmBake::make_the_rest() {
  for (int fruitless = 0;;) {
    look_for_receipts();
    const std::vector<size_t> wanted = unmade();
    if (wanted.empty()) return;
    if (fruitless == kMaxFruitlessRounds) {
      throw RefusedForNow("the farm cannot finish the bake ({}); the same command will resume",
                          troubles_.empty() ? obstacle() : troubles_.begin()->second);
    }
    std::this_thread::sleep_for(fruitless * 1s);
    check_room_for(wanted);
    run_round(wanted);
    fruitless = unmade().size() < wanted.size() ? 0 : fruitless + 1;
  }
}

SceneDescription FarmBake::bake() {
  make_the_rest();
  std::vector<ScenePart> parts;
  for (const BakeTask& task : plan_->tasks())
    parts.push_back(is_empty(task) ? ScenePart{} : made_.at(task.key()).part);
  return plan_->join(parts);
}

pb::SceneInfo FarmBake::push(Bytes index, const std::string& name,
                             const OnUploadProgress& on_progress) {
  own_.blobs.push_back(std::move(index));
  for (;;) {
    const pb::ApiResponse response = push_index(farm_, own_.blobs, name, on_progress);
    if (response.wanted().empty()) return response.scene();
    std::set<BlobId> lost;
    for (const pb::WantedBlob& wanted : response.wanted()) lost.insert(blob_id(wanted.blob()));
    const size_t undone = std::erase_if(made_, [&](const auto& entry) {
      return std::ranges::any_of(blobs_of(entry.second.part),
                                 [&](const BlobId& id) { return lost.contains(id); });
    });
    if (undone == 0) throw Failure("the farm wants a blob that is no part of the scene");
    make_the_rest();
  }
}

void FarmBake::release() {
  pb::ApiRequest request;
  request.mutable_find_baked()->set_bake(number_);
  request.mutable_find_baked()->set_is_over(true);
  farm_.ask_once(request);
}

}  // namespace ferry
