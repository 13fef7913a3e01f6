#include "coordinator/api/region_heat_map.h"

namespace ferry {
namespace {

constexpr size_t kMaxSurveys = 8;
constexpr size_t kMaxCalls = 64;
constexpr Duration kSurveyTimeout = 2s;
constexpr Duration kShelfLife = 2s;

pb::RegionAtlas places_in(const SceneIndex& index) {
  pb::RegionAtlas atlas;
  for (const Vec3f& centre : index.map().region_centres()) {
    atlas.add_x(centre.x);
    atlas.add_y(centre.y);
    atlas.add_z(centre.z);
  }
  atlas.mutable_visits()->Resize(atlas.x_size(), 0);
  atlas.mutable_replicas()->Resize(atlas.x_size(), 0);
  return atlas;
}

// For a scene of which the store has only a part.
void mark_stored(const SceneIndex& index, const StoreCatalog& store, pb::RegionAtlas& atlas) {
  const auto has_asset = [&](uint32_t asset) {
    return store.has(index.assets()[asset].asset.blob);
  };
  for (int region = 0; region < atlas.stored_size(); ++region) {
    atlas.set_stored(region, store.has(index.regions()[region].blob) &&
                                 std::ranges::all_of(index.companions(region), has_asset));
  }
  for (uint32_t asset = 0; asset < index.assets().size(); ++asset) {
    const auto home = static_cast<int>(index.assets()[asset].home);
    if (home < atlas.stored_size() && !has_asset(asset)) atlas.set_stored(home, false);
  }
}

void add(const pb::RegionSurvey& survey, pb::RegionAtlas& atlas) {
  const auto regions = static_cast<uint32_t>(atlas.x_size());
  for (int i = 0; i < min(survey.regions_size(), survey.visits_size()); ++i) {
    if (survey.regions(i) < regions)
      atlas.mutable_visits()->mutable_data()[survey.regions(i)] += survey.visits(i);
  }
  for (const uint32_t region : survey.replicas()) {
    if (region < regions) ++atlas.mutable_replicas()->mutable_data()[region];
  }
}

void answer(const pb::RegionAtlas& atlas, const Reply& reply) {
  pb::ApiResponse response;
  *response.mutable_atlas() = atlas;
  reply.send(std::move(response));
}

}  // namespace

void RegionHeatMap::send(const std::string& scene, const Reply& reply) {
  const pb::BlobRef& blob = library_.find(scene).record().index();
  if (join(blob.id(), reply)) return;
  library_.load_index(blob, reply, [this, reply](const std::shared_ptr<const SceneIndex>& index) {
    context_.runtime.offload(
        Runtime::Pool::kCompute, [index] { return places_in(*index); },
        lifetime_.guard(reply.catching([this, index, reply](Result<pb::RegionAtlas> places) {
          if (!places.value) throw Failure("{}", places.error);
          if (!join(index->id().hex(), reply)) begin(*index, std::move(*places.value), reply);
        })));
  });
}

bool RegionHeatMap::join(const std::string& id, const Reply& reply) {
  const auto found = surveys_.find(id);
  if (found == surveys_.end()) return false;
  Survey& survey = found->second;
  if (survey.waiting.empty()) {
    answer(survey.atlas, reply);
  } else {
    survey.waiting.push_back(reply);
  }
  return true;
}

void RegionHeatMap::begin(const SceneIndex& index, pb::RegionAtlas places, const Reply& reply) {
  const std::string id = index.id().hex();
  if (surveys_.size() >= kMaxSurveys) throw RefusedForNow("too many scenes are being surveyed");
  const HeldScene& scene = library_.find_by_id(id);
  for (uint32_t region = 0; region < scene.record().regions(); ++region)
    places.add_copies(static_cast<uint32_t>(scene.sound_holders(region).size()));
  places.mutable_stored()->Resize(places.x_size(), scene.is_stored());
  if (!scene.is_stored() && context_.store.is_listed()) mark_stored(index, context_.store, places);
  surveys_[id] = {.atlas = std::move(places),
                  .host = scene.host().id(),
                  .unasked = membership_.up(),
                  .waiting = {reply}};
  advance(id);
}

// A worker that does not answer is left out.
void RegionHeatMap::advance(const std::string& id) {
  Survey& survey = surveys_.at(id);
  for (; !survey.unasked.empty() && survey.calls < kMaxCalls; survey.unasked.pop_back()) {
    ++survey.calls;
    pb::Request request;
    request.mutable_survey_regions()->set_scene(survey.host);
    context_.endpoint.call(membership_[survey.unasked.back()].record.address(), std::move(request),
                           kSurveyTimeout,
                           lifetime_.guard([this, id, &survey](const pb::Response& response) {
                             add(response.survey(), survey.atlas);
                             --survey.calls;
                             advance(id);
                           }));
  }
  if (survey.calls > 0) return;
  for (const Reply& reply : std::exchange(survey.waiting, {})) answer(survey.atlas, reply);
  context_.runtime.after(kShelfLife, lifetime_.guard([this, id] { surveys_.erase(id); }));
}

}  // namespace ferry
