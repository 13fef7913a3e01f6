#include "coordinator/scenes/harbor_builder.h"

namespace ferry {
namespace {

constexpr Duration kMostPatience = 640s;
constexpr uint32_t kMaxFailuresInARow = 200;
constexpr size_t kCallsPerTick = 256;
constexpr uint64_t kTriangleBytes = 44;

// A worker holds what it makes, so one with twice the memory of the smallest is listed twice.
std::vector<WorkerNumber> repeat_by_size(const std::vector<WorkerNumber>& workers,
                                         const Membership& membership) {
  constexpr uint64_t kMostRepeats = 8;
  uint64_t least = ~uint64_t{0};
  for (const WorkerNumber worker : workers) least = min(least, membership[worker].budget().scene);
  std::vector<WorkerNumber> repeated;
  for (const WorkerNumber worker : workers)
    repeated.insert(repeated.end(), min(membership[worker].budget().scene / least, kMostRepeats),
                    worker);
  return repeated;
}

}  // namespace

HarborBuilder::HarborBuilder(LeaderContext& context, const Membership& membership,
                             BlobDirectory& directory, SceneLibrary& library)
    : context_(context), membership_(membership), directory_(directory), library_(library) {}

void HarborBuilder::generate(const pb::GenerateRequest& request, const Reply& reply) {
  SceneLibrary::check_name(request.name());
  if (library_.is_late(request, {}, reply)) return;
  const std::string recipe = request.recipe().SerializeAsString();
  std::erase_if(outcomes_, [&](const auto& entry) {
    return entry.second.value && !library_.scenes().contains(entry.second.value->id());
  });
  if (const auto outcome = outcomes_.find(recipe); outcome != outcomes_.end()) {
    if (!outcome->second.value) throw Failure("{}", outcomes_.extract(outcome).mapped().error);
    // From here on it is a push, but one that makes the harbor again if any blob is wanted.
    pb::PushRequest push;
    *push.mutable_index() = *outcome->second.value;
    push.set_name(request.name());
    if (request.has_version()) push.set_version(request.version());
    return library_.push(
        push, Reply([this, recipe, reply](pb::ApiResponse response) {
          if (!response.wanted().empty()) outcomes_.erase(recipe);
          response.clear_wanted();
          if (response.has_scene())
            response.mutable_scene()->set_progress(0.7 + 0.3 * response.scene().progress());
          reply.send(std::move(response));
        }));
  }

  if (!build_) start(request);
  pb::ApiResponse response;
  response.mutable_scene()->set_name(request.name());
  if (build_->request.recipe().SerializeAsString() == recipe) {
    response.mutable_scene()->set_progress(0.7 * static_cast<double>(build_->made) /
                                           static_cast<double>(build_->parts.size()));
  }
  reply.send(std::move(response));
}

std::vector<WorkerNumber> HarborBuilder::able_workers() const {
  std::vector<WorkerNumber> workers = membership_.writable();
  std::erase_if(workers, [&](WorkerNumber worker) {
    return parts_at_once(membership_[worker].record.memory(),
                         membership_[worker].record.threads()) == 0;
  });
  return workers;
}

const pb::HarborOrigin* HarborBuilder::find_origin(const std::string& recipe) const {
  for (const auto& [id, scene] : library_.scenes()) {
    const pb::SceneRecord& record = scene.record();
    if (record.has_origin() && record.origin().recipe() == recipe) return &record.origin();
  }
  return nullptr;
}

void HarborBuilder::start(const pb::GenerateRequest& request) {
  const Harbor harbor(harbor_options(request.recipe()));
  const std::vector<WorkerNumber> workers = able_workers();
  if (membership_.writable().empty()) membership_.require_writers();
  if (workers.empty()) {
    throw BadInput(
        "making a part of the harbor takes {}, more than any worker can spare; give them more "
        "memory, "
        "or generate the harbor into a folder and push it",
        format_size(Harbor::kPartMemory));
  }
  pb::HarborOrigin origin;
  origin.set_recipe(request.recipe().SerializeAsString());
  const std::vector<WorkerNumber> makers = repeat_by_size(workers, membership_);
  origin.mutable_makers()->Add(makers.begin(), makers.end());
  uint64_t new_bytes = request.recipe().size();
  if (const pb::HarborOrigin* known = find_origin(origin.recipe())) {
    origin = *known;
    const auto absent = std::ranges::count_if(origin.makers(), [&](uint32_t maker) {
      return !std::ranges::binary_search(workers, static_cast<WorkerNumber>(maker));
    });
    new_bytes = new_bytes * static_cast<uint64_t>(absent) / origin.makers().size();
  }
  std::map<WorkerNumber, Burden> burdens;
  for (const WorkerNumber maker : makers) {
    burdens[maker].memory += harbor.triangles() * kTriangleBytes / makers.size();
    burdens[maker].disk += new_bytes * membership_.copies() / makers.size();
  }
  check_capacity(burdens, membership_);

  build_ = Build{request, harbor, origin, std::vector<Part>(harbor.part_count()),
                 context_.holds.hold_everything()};
  for (size_t index = 0; index < build_->parts.size(); ++index) {
    const auto run = static_cast<int>(index * origin.makers().size() / build_->parts.size());
    build_->parts[index].maker = static_cast<WorkerNumber>(origin.makers(run));
  }
}

void HarborBuilder::review(bool farm_is_free) {
  if (!build_ || !farm_is_free || build_->joining || context_.runtime.now() < build_->not_before)
    return;
  if (build_->dealt_at_revision != membership_.revision()) {
    const std::vector<WorkerNumber> workers = able_workers();
    if (workers.empty()) return note_failure("no worker is up that can make a part");
    deal_parts(workers);
  }
  size_t calls = 0;
  for (auto& [worker, waiting] : build_->waiting) {
    const pb::WorkerRecord& maker = membership_[worker].record;
    const uint32_t most = parts_at_once(maker.memory(), maker.threads());
    for (; !waiting.empty() && build_->calls[worker] < most && calls < kCallsPerTick; ++calls) {
      ask(waiting.front());
      waiting.pop_front();
    }
  }
  if (build_->made == build_->parts.size()) join();
}

// Gives the parts that are not made, or whose makers have been lost, to workers that can make them.
void HarborBuilder::deal_parts(std::span<const WorkerNumber> workers) {
  build_->dealt_at_revision = membership_.revision();
  build_->waiting.clear();
  for (uint32_t index = 0; index < build_->parts.size(); ++index) {
    Part& part = build_->parts[index];
    if (part.asked || (part.made && has_its_maker(part))) continue;
    if (part.made) {
      --build_->made;
      part = {part.maker};
    }
    if (!std::ranges::binary_search(workers, part.maker))
      part.maker = workers[index % workers.size()];
    build_->waiting[part.maker].push_back(index);
  }
}

bool HarborBuilder::has_its_maker(const Part& part) const {
  return membership_.is_up(part.maker) && membership_[part.maker].record.session() == part.session;
}

void HarborBuilder::ask(uint32_t index) {
  Part& part = build_->parts[index];
  part.asked = true;
  part.session = membership_[part.maker].record.session();
  ++build_->calls[part.maker];
  pb::Request request;
  *request.mutable_make_part()->mutable_recipe() = build_->request.recipe();
  request.mutable_make_part()->set_part(index);
  context_.endpoint.call(
      membership_[part.maker].record.address(), std::move(request), part.patience,
      build_->lifetime->guard(
          [this, index, asked_at = context_.runtime.now()](pb::Response response) {
            Part& answered = build_->parts[index];
            --build_->calls[answered.maker];
            answered.asked = false;
            if (context_.runtime.now() - asked_at >= answered.patience)
              answered.patience = std::min(2 * answered.patience, kMostPatience);
            if (response.data().empty() || !has_its_maker(answered)) {
              build_->dealt_at_revision = 0;
              return note_failure(response.error());
            }
            answered.made = std::make_shared<std::string>(std::move(*response.mutable_data()));
            ++build_->made;
            build_->failures = 0;
          }));
}

void HarborBuilder::join() {
  build_->joining = true;
  context_.runtime.offload(
      Runtime::Pool::kCompute,
      [harbor = build_->harbor, parts = build_->parts] {
        Joined joined;
        ScenePart whole;
        for (const Part& part : parts) {
          whole.join(
              decode_part(Bytes(part.made->begin(), part.made->end()), "a part of the harbor"));
          joined.firsts.resize(whole.regions.size(), part.maker);
        }
        joined.index = std::make_shared<SceneIndex>(encode_index(harbor.describe(std::move(whole))),
                                                    "the harbor's index");
        return joined;
      },
      build_->lifetime->guard([this](const Result<Joined>& result) {
        if (!result.value) return note_failure(result.error);
        // The push that follows must find the parts' blobs.
        const std::set<WorkerNumber> makers(result.value->firsts.begin(),
                                            result.value->firsts.end());
        directory_.catch_up(
            std::vector(makers.begin(), makers.end()),
            build_->lifetime->guard([this, joined = *result.value](bool) { publish(joined); }));
      }));
}

void HarborBuilder::publish(const Joined& joined) {
  const ByteView blob = joined.index->blob();
  directory_.store_common(
      std::make_shared<Bytes>(blob.begin(), blob.end()), blob_ref(joined.index->id(), blob.size()),
      build_->lifetime->guard([this, joined](const std::string& error) {
        if (!error.empty()) return note_failure(error);
        Result<pb::BlobRef> outcome;
        try {
          library_.adopt(joined.index, build_->request.name(), joined.firsts)
              .set_origin(build_->origin);
          outcome.value = blob_ref(joined.index->id(), joined.index->blob().size());
        } catch (const Error& refusal) {
          outcome.error = refusal.what();
        }
        outcomes_[build_->request.recipe().SerializeAsString()] = std::move(outcome);
        build_.reset();
      }));
}

void HarborBuilder::note_failure(const std::string& error) {
  context_.runtime.warn("making the harbor: {}", error);
  build_->joining = false;
  if (context_.runtime.now() < build_->not_before) return;
  build_->not_before = context_.runtime.now() + 500ms;
  if (++build_->failures < kMaxFailuresInARow) return;
  outcomes_[build_->request.recipe().SerializeAsString()] = {std::nullopt,
                                                             "the harbor cannot be made: " + error};
  build_.reset();
}

}  // namespace ferry
