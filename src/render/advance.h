#pragma once

#include "render/film/film_range.h"
#include "render/shade/panes.h"
#include "render/shade/shadow_rays.h"

// What follows when a ray has come to its end. The reference and the workers differ only in where
// they cast and shade, and in their sink.
namespace ferry {

// Takes all that comes of a ray: new rays to cast, light and first hits for the film, and the
// credit that no new ray has taken.
template <typename Sink>
concept RaySink = requires(Sink sink, Pixel pixel) {
  sink.launch(PathRay{});
  sink.launch(ShadowRay{});
  sink.add_light(pixel, Contribution{});
  sink.add_first_hit(pixel, FirstHit{});
  sink.add_credit(pixel, uint32_t{});
};

// For a landing that has been shaded, and lacked no page.
void advance(const Frame& frame, const Landing& landing, RaySink auto&& sink) {
  const Pixel pixel = landing.path->key.pixel;
  const Scatter& scatter = landing.scatter;
  if (scatter.forks) {
    PathRay direct = *landing.path;
    PathRay indirect = direct;
    direct.role = PathRay::Role::kDirect;
    indirect.counted_lights = frame.objects.every_light();
    sink.launch(direct);
    return sink.launch(indirect);
  }
  const bool gives_light = scatter.light.color != Rgb{};
  const size_t held = frame.credit.of(*landing.path);
  const size_t passed_on =
      scatter.shadows.size() + (scatter.next ? frame.credit.of(*scatter.next) : 0);
  // Light that went home without credit could arrive after its pixel was taken to be complete.
  if (passed_on + (gives_light || scatter.first_hit ? 1 : 0) > held)
    throw ImpossibleRay("a ray has too little credit for what it casts");
  sink.add_credit(pixel, static_cast<uint32_t>(held - passed_on));
  if (gives_light) sink.add_light(pixel, admit(scatter.light, frame.clamp));
  for (const Contribution& light : scatter.more_light)
    sink.add_light(pixel, admit(light, frame.clamp));
  if (scatter.first_hit) sink.add_first_hit(pixel, *scatter.first_hit);
  for (const ShadowRay& shadow : scatter.shadows) sink.launch(shadow);
  if (scatter.next) sink.launch(*scatter.next);
}

// For a shadow ray that has searched its whole leg, and met `hit`. Its one credit goes to whatever
// ray takes its place.
void advance(const Frame& frame, const ShadowRay& shadow, const Hit& hit, RaySink auto&& sink) {
  if (arrives(frame, shadow, hit)) {
    if (shadow.is_stepping()) {
      ShadowRay rest = shadow;
      rest.step = {};
      return sink.launch(rest);
    }
    if (hit.kind == Hit::Kind::kSheets) return sink.launch(retrace(shadow));
    sink.add_light(shadow.key.pixel, admit(light_of(frame, shadow), frame.clamp));
  }
  sink.add_credit(shadow.key.pixel, 1);
}

}  // namespace ferry
