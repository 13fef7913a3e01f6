#pragma once

#include "render/cast/traits.h"
#include "render/shade/medium_scattering.h"
#include "render/shade/shade.h"

// How each of the Shader's stages divides its landings into packets.
namespace ferry {

// Whose surfaces are fetched from memory together.
inline constexpr size_t kPacketsAtOnce = 4;

void in_batches(std::span<Landing* const> list, size_t size, auto use) {
  for (size_t first = 0; first < list.size(); first += size)
    use(list.subspan(first, min(list.size() - first, size)));
}

// Shades a packet's landings, and whatever its rays met on their way there.
template <typename Shade>
void Shader::through_media(Packet& packet, Shade shade_landings) {
  texturing_.clear();
  meeting_.clear();
  if (frame_.has_media) packet.cross(frame_.media);
  shade_landings();
  const Mask live = packet.live;  // Less those that were held out, or have forked.
  if (!frame_.media.scatter()) return;
  const MediumScattering medium(frame_, packet, live);
  const Mask lacking = medium.sample_lights(texturing_);
  medium.sample_phase();
  for (const int lane : live) {
    Landing& landing = *packet.landings[lane];
    if (lacking[lane] || landing.lacks_page()) landing.reads = texturing_.reads_of(lane);
  }
}

// A packet has one kind of primitive.
template <typename Shade>
void Shader::in_packets(std::span<Landing*> landings, VertexKind kind, Shade shade_packet) {
  Primitives::by_kind(
      landings, [](const Landing* landing) { return landing->hit.primitive_kind; },
      [&]<typename>(std::span<Landing*> own) {
        in_batches(own, kPacketsAtOnce * kLaneCount,
                   [&](auto batch) { with_primitives(batch, kind, shade_packet); });
      });
}

template <typename Shade>
void Shader::with_primitives(std::span<Landing* const> batch, VertexKind kind, Shade shade_packet) {
  source_.release_geometry();
  std::array<HitPrimitive, kPacketsAtOnce * kLaneCount> primitives;
  for (size_t i = 0; i < batch.size(); ++i)
    primitives[i] = HitPrimitive(source_.geometry_of(batch[i]->hit), batch[i]->hit,
                                 traits_of(frame_, *batch[i]->path));
  prefetch_surfaces(std::span(primitives).first(batch.size()));
  const HitPrimitive* next = primitives.data();
  in_batches(batch, kLaneCount, [&](auto some) {
    PerLane<HitPrimitive> own;
    for (size_t lane = 0; lane < kLaneCount; ++lane)
      own[lane] = next[lane < some.size() ? lane : 0];
    next += kLaneCount;
    shade_packet(Packet(frame_, some, kind), own);
  });
}

}  // namespace ferry
