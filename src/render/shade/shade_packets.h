#pragma once

#include "render/cast/traits.h"
#include "render/shade/medium_scattering.h"
#include "render/shade/shade.h"

// How each of the Shader's stages divides its landings into packets.
namespace ferry {

template <typename Item>
void in_batches(std::span<Item> list, size_t size, auto use) {
  for (size_t first = 0; first < list.size(); first += size)
    use(list.subspan(first, min(list.size() - first, size)));
}

// Shades a packet's landings, and whatever its rays met on their way there.
template <typename Shade>
void Shader::through_media(Packet& packet, Shade shade_landings) {
  texturing_.begin_packet();
  meeting_.clear();
  if (frame_.has_media) packet.cross(frame_.media);
  // A path of the training has one cut. So it either reaches its landing whole, or the fog takes
  // it.
  if (frame_.shot.is_training)
    packet.unscattered = select(gather(packet.paths, &PathRay::is_past_cut), packet.unscattered, 1);
  const Mask landed = packet.live;
  shade_landings();
  if (!frame_.media.scatter()) return;
  // The packet has lost the lanes that were held out or have forked. A camera's ray never forks.
  Mask live = packet.live;
  if (frame_.media.view_of_air().shows_before_holdouts)
    live = live || (landed && packet.bounce == 0);
  const MediumScattering medium(frame_, packet, live);
  const Mask lacking = medium.sample_lights(texturing_);
  medium.sample_phase();
  for (const int lane : live) {
    Landing& landing = *packet.landings[lane];
    if (lacking[lane] || landing.lacks_page()) landing.reads = texturing_.reads_of(lane);
  }
}

// Eight landings on primitives of one kind.
struct Shader::Hits {
  Hits(Shader& shader, std::span<Landing* const> landings, VertexKind kind,
       const PerLane<HitPrimitive>& found)
      : packet(shader.frame_, landings, kind), primitives(found) {}

  Packet packet;
  const PerLane<HitPrimitive>& primitives;
};

// The same, with their surfaces found and their texels asked for.
struct Shader::SurfaceHits : Hits {
  SurfaceHits(Shader& shader, std::span<Landing* const> landings, VertexKind kind,
              const PerLane<HitPrimitive>& found)
      : Hits(shader, landings, kind, found),
        surfaces(found, packet.ray, shader.frame_.grid, shader.frame_.materials.sets_extras()),
        texels(shader.request_texels(packet, surfaces)) {}

  const Surfaces surfaces;
  const Texturing::Request texels;
};

// The batch is on primitives of one kind. `shade_packet` takes a `Prepared`, which is one of those
// two. They are all made before any is shaded, so that they wait for memory together.
template <typename Prepared, typename Shade>
void Shader::in_packets(std::span<Landing* const> batch, VertexKind kind, Shade shade_packet) {
  find_primitives(batch);
  texturing_.clear();
  boost::container::static_vector<Prepared, kPacketsAtOnce> packets;
  in_batches(batch, kLaneCount, [&](std::span<Landing* const> some) {
    packets.emplace_back(*this, some, kind, primitives_[packets.size()]);
  });
  for (Prepared& prepared : packets) shade_packet(prepared);
}

}  // namespace ferry
