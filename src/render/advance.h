#pragma once

#include "render/film/film_range.h"
#include "render/shade/panes.h"
#include "render/shade/shadow_rays.h"

// What follows when a ray has come to its end. The reference and the workers differ only in where
// they cast and shade, and in their sink.
namespace ferry {

// Takes all that comes of a ray: new rays to cast, light and first hits for the film, and the
// parts of credit that no new ray has taken.
template <typename Sink>
concept RaySink = requires(Sink sink, Pixel pixel) {
  sink.launch(PathRay{});
  sink.launch(ShadowRay{});
  sink.add_light(pixel, Contribution{});
  sink.add_first_hit(pixel, FirstHit{});
  sink.add_credit(pixel, uint32_t{});
};

inline ShadowRay with_small_credit(ShadowRay shadow) {
  shadow.label.has_small_credit = true;
  return shadow;
}

// Casts a camera ray that has ended on a shadow catcher twice more, and counts it. Returns the
// credit that the two rays take.
[[gnu::noinline]] uint32_t launch_caught(const Frame& frame, PathRay path, RaySink auto& sink) {
  sink.add_light(path.key.pixel, {.color = Rgb::gray(1), .caught = Caught::kCount});
  for (const Caught caught : {Caught::kInScene, Caught::kInPlate}) {
    path.caught = caught;
    sink.launch(path);
  }
  return 2 * frame.credit.parts_of(path);
}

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
  uint32_t held = frame.credit.parts_of(*landing.path);
  if (scatter.is_caught) held -= launch_caught(frame, *landing.path, sink);
  const uint32_t passed_on = scatter.next ? frame.credit.parts_of(*scatter.next) : 0;
  // Light that went home without credit could arrive after its pixel was taken to be complete.
  const size_t reserved = passed_on + (gives_light || scatter.first_hit ? 1 : 0);
  if (reserved + scatter.shadows.size() > held)
    throw ImpossibleRay("a ray has too little credit for what it casts");
  const bool is_short = reserved + scatter.shadows.size() * kWholeCredit > held;
  const size_t to_shadows = scatter.shadows.size() * (is_short ? 1 : kWholeCredit);
  sink.add_credit(pixel, static_cast<uint32_t>(held - passed_on - to_shadows));
  if (gives_light) sink.add_light(pixel, admit(scatter.light, frame.clamp));
  for (const Contribution& light : scatter.more_light)
    sink.add_light(pixel, admit(light, frame.clamp));
  if (scatter.first_hit) sink.add_first_hit(pixel, *scatter.first_hit);
  for (const ShadowRay& shadow : scatter.shadows) {
    if (is_short) {
      sink.launch(with_small_credit(shadow));
    } else {
      sink.launch(shadow);
    }
  }
  if (scatter.next) sink.launch(*scatter.next);
}

// For a shadow ray that has searched its whole leg, and met `hit` among the scene and the shot's
// lights (cast/shadows_of_lights.h). Its credit goes to whatever ray takes its place.
void advance(const Frame& frame, const ShadowRay& shadow, const Hit& hit, RaySink auto&& sink) {
  if (hit.kind != Hit::Kind::kBlocked &&
      !(shadow.is_stepping() && hit.kind == Hit::Kind::kSheets)) {
    if (shadow.is_stepping()) {
      ShadowRay rest = shadow;
      rest.step = {};
      return sink.launch(rest);
    }
    Contribution light = light_of(frame, shadow);
    if (hit.cut_threads() != 0) light.color *= share_left(hit.cut_threads());
    if (hit.kind == Hit::Kind::kSheets) {
      ShadowRay dimmed = shadow;
      dimmed.light = light.color;
      return sink.launch(retrace(dimmed));
    }
    sink.add_light(shadow.key.pixel, admit(light, frame.clamp));
  }
  sink.add_credit(shadow.key.pixel, Credit::parts_of(shadow.label));
}

}  // namespace ferry
