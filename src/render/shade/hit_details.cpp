#include "render/shade/hit_details.h"

namespace ferry {

void add_hit_details(const Frame& frame, const Packet& packet, const PerLane<HitPrimitive>& hits,
                     const TexturedSurfaces* surfaces) {
  const StoredLayers& baked = frame.scene->layers();
  const std::vector<uint32_t>& primvars = frame.details.primvars;
  for (const int lane : packet.live) {
    std::optional<FirstHit>& first = packet.result(lane).first_hit;
    if (!first) continue;
    const HitPrimitive& hit = hits[lane];
    const RegionMaterial& material = hit.region->materials[hit.surface().material];
    const bool is_placed = hit.pose != nullptr;
    const NameKey object = hit.region->object_of(hit.surface(), is_placed ? hit.pose->object : 0);
    first->details = {id_of(material.name), baked.asset_of(object),
                      is_placed ? baked.instance_of(*hit.instance_id, object) : id_of(object)};
    if (surfaces == nullptr || material.network == 0) continue;
    for (size_t i = 0; i < primvars.size(); ++i)
      first->details.primvars[i] = in_lane(surfaces->layers[primvars[i]], lane);
  }
}

void add_hit_details_of_lights(const Packet& packet) {
  for (const int lane : packet.live) {
    if (std::optional<FirstHit>& first = packet.result(lane).first_hit)
      first->details = {first->object, first->object, first->object};
  }
}

}  // namespace ferry
