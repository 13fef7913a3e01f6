# The bugs

Each file is one bug: how it showed, its cause, its fix, the test that shows it, what the fix cost, and the attempts to break the fix.
Most say who found it. A reproduction such as `worker/swapped-texture` names a
reviewer's script, and a mark such as D4 names an entry in the reviewers' ledger. Neither is in this repository, but each bug's test is.

<!-- ./run journal writes what follows. -->

## Open

- [On starved workers, a frame can take minutes while one of eight is replaced every 3 s](churn-outruns-repairs.md)
- [A count fell if a keeper was lost as etcd went back in time](count-falls-beside-a-lost-keeper.md)
- [Twelve small frames on a simulated farm that is short of memory outlast their time](crowded-tiny-farm-crawls.md)
- [A command that stops between a frame's two files leaves a new deep image beside an old flat one](deep-file-is-replaced-before-the-flat.md)
- [In a bucket that has no conditional writes, a late write is undone only while the next leader lives](late-write-to-a-bucket-without-conditions.md)
- [A user of an etcd member's machine can use up etcd's descriptors](local-user-reaches-etcds-own-ports.md)
- [A mended machine stays in quarantine if the whole farm has slowed meanwhile](mended-machine-stays-out.md)
- [After etcd has gone back in time, a farm acts on the old records if nothing within reach has heard of the change](nobody-up-knows-of-a-change.md)
- [A publish beside an asset can fail the reading of a stage](publish-beside-an-asset-fails-a-reading.md)
- [A job that made way for another left its artist far behind](resting-job-loses-its-share.md)
- [A simulated frame on tiny workers can outlast the simulator's limit](tiny-workers-outlast-the-simulator.md)
- [After a rewind of etcd, a wrong clock can make a forgotten change undo a later one](wrong-clock-orders-two-histories.md)

## Fixed: lost data

- [Images expired because workers were late to start](absent-workers-expire-images.md)
- [A backup exited 0 while the store lacked part of an image or of a scene](backup-lacks-what-its-records-need.md)
- [A backup succeeded with none of its scenes in the store](backup-of-what-the-store-lacks.md)
- [`bake -o` deleted a user's scene.json and blobs/](bake-deletes-folder.md)
- [For 10 s after a store's folder was unmounted, objects went to the bare mount point](bare-mount-point-takes-objects.md)
- [The collector deleted a needed blob that one listing saw incomplete](blob-seen-short-is-deleted.md)
- [A leader whose clock is set right keeps the serials of the wrong time](clock-set-right-in-mid-term.md)
- [One frame's lack of room stopped every repair](concession-stops-all-repairs.md)
- [A frame's lack of room undid drains that were no help to it](concession-undoes-every-drain.md)
- [What a copy of a local farm removes is lost to the original](copied-farm-empties-the-store.md)
- [Which forgotten change came back depended on the order in which workers answered](copies-have-no-true-order.md)
- [New work was acknowledged with both copies in one failure domain](copies-in-one-domain.md)
- [The guard against a copied farm missed some copies, and refused a farm that was none](copy-guard-misses-the-store.md)
- [The copies of a worker that kept crashing were never made again](crash-loop-stops-repair.md)
- [A finished Cryptomatte lost its names, or could not be fetched](cryptomatte-loses-its-names.md)
- [An old farm that was cut off from the store deletes the restored farm's scene](cut-off-farm-deletes-after-restore.md)
- [A dated copy lost to a forgotten change of the term that was backed up](dated-copy-loses-to-the-backups-term.md)
- [A disk that gave only errors went on counting as a copy](dead-disk-counts-as-copy.md)
- [Dead workers voted for a wrong step of the leader's clock](dead-workers-vote-for-a-wrong-step.md)
- [A frame that waited only for the store counted as unfinished](delivered-frame-counts-as-unfinished.md)
- [A job was acknowledged with its shot in one failure domain, if the other was lost during the submit](domain-lost-during-a-submit.md)
- [A drain that spanned an election trusted a store that had failed over to a lagging replica](drain-across-an-election-trusts-a-replica.md)
- [The workers' copies of etcd's records were never moved or repaired](drain-drops-record-copies.md)
- [A drain ended with both copies in one failure domain](drain-leaves-copies-in-one-domain.md)
- [A drain did not copy the regions that were kept for going back to an earlier version](drain-spoils-going-back.md)
- [Drains trusted a store that had failed over to a replica a few seconds behind](drain-trusts-a-lagging-replica.md)
- [Drains trusted a store that came back from an outage with older contents](drain-trusts-a-store-that-came-back-older.md)
- [Drains and repairs relied on a store that the farm knew to be gone](drain-trusts-a-store-that-is-gone.md)
- [An earlier sequence wrote last, if it had another number for the same file](earlier-sequence-writes-last.md)
- [A change that comes before the workers are heard keeps a leader's wrong clock](early-change-keeps-a-wrong-clock.md)
- [An election moved the outputs](election-moves-the-outputs.md)
- [One etcd member on a disk of an earlier cluster overwrote the other two](etcd-disk-of-an-earlier-cluster.md)
- [One old etcd disk and one empty one lost a job in silence](etcd-old-and-empty-disks.md)
- [The seal took a disk that had gone back in time for a good one](etcd-seal-misses-rollbacks.md)
- [A member whose store was damaged while it ran gave wrong records](etcd-store-damaged-while-running.md)
- [`farm up --dir` cut a user's logs](farm-up-cuts-user-logs.md)
- [`farm up` overwrote a user's files named `identity` and `copies`](farm-up-overwrites-a-users-files.md)
- [Tasks of one frame each overwrote one file](frame-tasks-overwrite-one-file.md)
- [A domain's last worker was called safe to stop if its disk was full](full-worker-is-drained-from-its-domain.md)
- [A file that had failed its check came back after a power loss, and counted as a copy](garbled-file-comes-back.md)
- [A local farm that goes back to 289be607 and forward again forgets `--copies 3`](going-back-forgets-copies.md)
- [An upgrade deletes a backup that d44ac740 made under a removed name](going-back-loses-a-reused-backup-name.md)
- [A `#` in a folder's name took the frame's number](hash-in-folder-takes-frame.md)
- [A worker that joined in mid-frame spread tiles over pairs that were not neighbours](joining-worker-spreads-copies.md)
- [With a store, a transient job's large shot was lost with its workers](large-transient-shot-is-not-stored.md)
- [Losses a few seconds apart destroy a scene](last-copies-wait-for-repair.md)
- [The last resort made three etcd clusters](last-resort-splits-etcd.md)
- [The last workers left at once if the store was in any trouble, or they were not yet up](last-workers-give-up-on-a-troubled-store.md)
- [The last workers left with the only copies while the store was down, and they still had notice](last-workers-leave-during-an-outage.md)
- [A late deletion took an acknowledged backup](late-deletion-takes-a-backup.md)
- [A cancelled sequence's or a dead leader's upload replaced a later file in a bucket](late-write-replaces-a-later-file.md)
- [`ferry live` lost the page's changes if it could not print a warning](live-dies-with-its-terminal.md)
- [A double click removed two snapshots](live-double-click-removes-two.md)
- [`ferry live` dropped the page's changes at an editor's save](live-drops-page-changes.md)
- [Add, Delete, Duplicate and a camera move lost keys](live-edits-lose-keys.md)
- [A final that waited for the farm lost the edits that came after it](live-final-holds-up-edits.md)
- [A `ferry live` that was killed lost the page's changes](live-killed-loses-edits.md)
- [Blockers, and doors, merged as one value](live-merges-blockers-whole.md)
- [`ferry live` overwrote the last session's unsaved changes](live-overwrites-unsaved.md)
- [In `ferry live`, an emitter that went back to its group did not bring back all of the group's setting](live-regroup-and-back-loses-keys.md)
- [In `ferry live`, an emitter that left one group took away another group's gain](live-regroup-drops-another-groups-gain.md)
- [Saving after going back to a snapshot deleted newer comments](live-restore-drops-comments.md)
- [Save in `ferry live` replaced what another program had just saved](live-save-overwrites-a-save.md)
- [Going back to a snapshot lost what had been typed since](live-snapshot-drops-typing.md)
- [`ferry live` deleted another light than the chosen one](live-swaps-two-lights.md)
- [After an undo past a Save, `ferry live` dropped values of the page or of the editor](live-undo-and-editor.md)
- [Undo stuck once the source renamed a changed light](live-undo-sticks-after-a-source-save.md)
- [`ferry live` wrote out every light, and lost keys, comments and the animation](live-writes-all-lights.md)
- [A lone heir was not given the recorded states of a running frame](lone-heir-gets-no-recorded-tiles.md)
- [Images that waited to be traced again kept others from being repaired](lost-images-take-the-repair-places.md)
- [A backup whose pin was lost stayed listed, and the farm deleted its data](lost-pin-lets-a-backup-be-collected.md)
- [`$N`, `${FRAME}` and `{frame}` were text, so tasks overwrote one file](more-frame-patterns-are-text.md)
- [A restored farm that moved left its claim behind](moved-farm-leaves-its-claim.md)
- [A running farm whose folder was renamed lost pushes, and could not be stopped](moved-farm-loses-pushes.md)
- [A new leader let the last workers go with what the store had lost](new-leader-lets-the-last-workers-go.md)
- [Nodes deleted a user's files in `--data-dir`](nodes-delete-a-users-files.md)
- [Workers with notice handed over 192 images at most](notice-abandons-kept-images.md)
- [A worker that got SIGTERM while it started handed nothing over](notice-at-start.md)
- [A worker that had yet to hear a leader ignored its notice](notice-before-a-leader.md)
- [Workers with notice left at once if the disks that stayed were full](notice-beside-a-full-disk.md)
- [Workers with notice left at once if the last one was restarting](notice-during-a-restart.md)
- [A worker with notice left early if it was cut off, hung or without a leader](notice-is-given-up-early.md)
- [A worker that was sent SIGTERM trusted a store that had failed over to a replica a few seconds behind](notice-trusts-a-lagging-replica.md)
- [After a restore, a worker of the old farm undoes what the new one has acknowledged](old-worker-undoes-push-after-restore.md)
- [A push deleted the scene's older version at once, if that had lain idle](older-version-leaves-at-once.md)
- [A cancel of one pass cancelled the others, and a bad path of a later pass was found late](one-pass-stops-the-others.md)
- [One wrong clock in each rack outvoted the leader and all the other workers](one-worker-speaks-for-its-rack.md)
- [The pages knew lights and jobs by their place in a list](pages-match-by-position.md)
- [Two passes wrote the same files if their products spelt the frame differently](passes-overwrite-one-another.md)
- [A paused sequence was lost when etcd went back in time](paused-sequence-is-lost-in-a-rewind.md)
- [After a rewind of etcd, a sequence's own progress outweighed what people had done to it](progress-outweighs-a-forgotten-change.md)
- [A queue of frames stopped the handover of last copies](queue-blocks-handover.md)
- [On nearly full disks the sky of an accepted job was not repaired](queued-sky-is-not-repaired.md)
- [What etcd had forgotten was lost with the workers, though a coordinator or the store could have kept it](records-die-with-the-workers.md)
- [An acknowledged refinement lost its shot](refine-loses-its-shot.md)
- [A worker whose mount was changed to a former copy of the store was still believed](remounted-worker-is-believed.md)
- [`remove NAME --images` deleted the image of someone who had submitted a file](removal-takes-a-files-image.md)
- [The removal of one name deleted the images of another](removal-takes-another-names-images.md)
- [A second `remove NAME --images` took the image of another artist's file](remove-again-takes-a-files-image.md)
- [`remove NAME --images` took the image of a file of that name](remove-takes-a-files-image.md)
- [A farm that has been replaced acknowledges pushes and images, which the new one collects](replaced-farm-acknowledges-work.md)
- [A replaced farm took orders again after an election](replaced-farm-forgets-that-it-was-replaced.md)
- [A replaced farm deletes the new farm's backups](replaced-farm-removes-backups.md)
- [An election or a restarting worker held up every handover and repair of images](reports-hold-up-handovers.md)
- [Workers with notice did not wait for a last one that was restarted by SIGTERM](restart-by-sigterm-loses-regions.md)
- [A restore on a mirror deleted the mirror's older backups](restore-deletes-a-mirrors-backups.md)
- [Restoring an earlier backup spoils a later one](restore-spoils-a-later-backup.md)
- [A restored or a replaced farm wrote its old sequences over later frames](restored-sequence-replaces-later-files.md)
- [A shot that is submitted again fails for the images that it has just brought back](resubmitted-shot-fails.md)
- [A repeated push or removal undid a later push](retry-undoes-later-push.md)
- [A sequence removed an older version that somebody else had pushed](sequence-removes-anothers-scene.md)
- [A folder that was unmounted and mounted again within one call deceived the farm](share-flaps-within-a-call.md)
- [A shot is lost if both of its disks are, and its job waits for ever](shot-lost-with-two-disks.md)
- [After etcd goes back in time, a clock that was ahead undoes an acknowledged push](skewed-clock-undoes-a-push-after-rollback.md)
- [A job failed for want of its sky while the store could not be listed](sky-lost-in-an-outage.md)
- [The sky of an accepted job waited for a disk that was too full, though another could take it](sky-waits-for-the-fullest-disk.md)
- [The Slurm script deleted the farm.json of a local farm](slurm-deletes-local-farm-file.md)
- [A blip of the shared folder made the Slurm script delete a running farm](slurm-sweeper-wipes-farm.md)
- [One small disk in a rack stopped all repairs](small-disk-stops-repairs.md)
- [A standby with a former `--store` moves the farm back when it is elected](standby-moves-the-store-back.md)
- [`--stats` replaced a pipe, a device or the image](stats-replaces-special-file.md)
- [`--supersede` cancelled the shot of another folder](supersede-cancels-another-folders-shot.md)
- [`--supersede` cancelled a job on another name](supersede-cancels-another-name.md)
- [`--supersede` cancelled the frame of another file of the same name](supersede-cancels-another-source.md)
- [`--supersede` cancelled the frame of another `--time`](supersede-cancels-another-time.md)
- [`--supersede` on a still cancelled the last frame of a sequence](supersede-cancels-sequence-frame.md)
- [`--supersede` cancelled another shot that had come through the same named pipe](supersede-trusts-a-named-pipe.md)
- [systemd killed a worker 90 s into a longer notice](systemd-cuts-notice-short.md)
- [With `--copies 3`, jobs and counts were acknowledged on two disks](third-copy-follows-the-acknowledgement.md)
- [In a handover to a small disk, tiles took the room of regions](tiles-take-the-room-of-regions.md)
- [`token issue -o farm.json` replaced a local farm's record](token-issue-replaces-a-local-farms-record.md)
- [Tasks whose output had a pattern that Ferry does not read all wrote one file](unexpanded-pattern-is-one-file.md)
- [Workers that no coordinator could reach deposed every leader](unreachable-newcomers-depose-leaders.md)
- [What a worker put in a former copy of the store counted as stored](worker-puts-in-a-former-copy.md)
- [Workers with notice left with every last copy just before their replacements came](workers-miss-a-late-heir.md)
- [On a wrong or empty etcd, removing one scene destroyed the real farm's others](wrong-etcd-deletes-shared-blobs.md)
- [A wrong `--vouch`, or an old disk in a studio's own etcd, forgot jobs](wrong-vouch-forgets-jobs.md)

## Fixed: wrong answers

- [Glass takes its namesake's name while that is hidden](absorbing-twins-swap-names.md)
- [The saturated surfaces of an ACEScg stage were clipped to Rec. 709](acescg-colours-clipped.md)
- [`--allow motion` for a shot's shutter left no `ferry:allowed`](allowed-shutter-leaves-no-trace.md)
- [Anisotropic plastic gained energy, and anisotropic glass lost most of it](anisotropy-breaks-energy.md)
- [The API took an override of a material that the scene lacked, and changed nothing](api-ignores-unknown-material.md)
- [Applied schemas that change a picture are dropped](applied-schemas-are-dropped.md)
- [A light's filters for Arnold were lost in silence if they were in a payload](arnold-filters-in-a-payload-are-lost.md)
- [Arnold's rendering space was ignored](arnold-rendering-space-was-ignored.md)
- [Arnold's `pow` of a negative base was zero](arnolds-pow-of-a-negative-base.md)
- [Arnold's controls on a mesh light of UsdLux's were passed over in silence](arnolds-primvars-on-a-mesh-light.md)
- [Bounced light takes the colour of texels that no triangle uses](atlas-gaps-darken-bounce-light.md)
- [A backup went to a former copy of the store that the leader shared with most workers](backup-follows-most-workers-astray.md)
- [A leader on a former copy of the store acknowledged a backup that was only there](backup-goes-to-a-former-copy.md)
- [Bad numbers and a misnamed field took away blur, hair or smoke without a word](bad-input-hides-blur-hair-and-smoke.md)
- [The bake cache gave an old version's scene to a new one](bake-cache-outlives-upgrade.md)
- [`--frames` of a baked or pushed animation repeated one frame](baked-animation-stands-still.md)
- [Baked emitters that lie in one another gave less than their sum](baked-emitters-in-one-place.md)
- [A subdivided face of over 128 points came out lopsided](big-ngon-subdivides-lopsided.md)
- [A PNG or JPEG sky from Blender 5.2 was too bright and pale](blender-5-sky-is-too-bright.md)
- [Subsurface from Blender 5.2 was 4π times too shallow](blender-5-subsurface-is-shallow.md)
- [Blender's add-on ignored the film's exposure, and some settings of nodes](blender-add-on-drops-secondary-settings.md)
- [Blender's add-on rendered some everyday scenes wrongly, with no word](blender-add-on-drops-settings.md)
- [Blender's add-on drew more things otherwise than Cycles, with no word](blender-add-on-misreads-graphs-and-settings.md)
- [Brushed metal from Blender was brushed across, and turned the wrong way](blender-anisotropy-turned.md)
- [Blender's export gave another picture as a sublayer or a reference](blender-export-under-a-shot.md)
- [Blender's add-on ignored what was muted in the world](blender-ignores-what-is-muted-in-the-world.md)
- [Float images of a Blender that works in ACEScg had each other's spaces](blender-images-swap-their-spaces.md)
- [Blender's lights changed their units once their keys played](blender-keyed-lights-change-units.md)
- [A Blender lamp was 10,000 times too bright or dim if its export was scaled to the stage's unit](blender-lamp-scaled-to-the-stage.md)
- [Lamps in Blender's USD in centimetres were 10,000 times too dim](blender-lamps-in-centimetres.md)
- [Ferry reversed the rotations that Blender exports correctly](blender-rotation-overcorrected.md)
- [`motion:blurScale` was lost within a moving instance](blur-scale-lost-in-an-instance.md)
- [A material that was borrowed from an instance lost its refusal](borrowed-material-loses-its-refusal.md)
- [A bounce could step through a surface that crosses its own](bounce-steps-through-a-crossing.md)
- [A bounce could step through a sharp fold of a closed mesh](bounce-steps-through-sharp-fold.md)
- [Slopes of a normal map that faced away from the camera were turned round](bumps-turned-round.md)
- [A groom that travelled as a whole had strands of the wrong thickness](carried-groom-is-flattened.md)
- [A push was acknowledged and not made, if another had used its `change_key`](change-keys-are-shared.md)
- [With a clamp, a sun that could not get in darkened a room](clamp-charges-blocked-light.md)
- [Panes counted as scatterings, and so were clamped and used up bounces](clamp-dims-view-through-panes.md)
- [A light just behind a clear one was counted twice](clear-twin-counted-twice.md)
- [A camera's clipping planes were ignored](clipping-ignored.md)
- [`--aovs closest_motion` gave no vectors for an animated file](closest-motion-lacked-its-vectors.md)
- [A coat over metal was up to 1.8 times too bright](coat-over-metal-too-bright.md)
- [A smooth coat followed the normal map of its base](coat-takes-base-normal-map.md)
- [A saturated texture under a pbrt coat was too saturated](coated-textures-too-saturated.md)
- [An instancer's copies of a volume count once if they lie in exactly one place](coincident-smoke-counts-once.md)
- [Colour spaces were ignored on primvars and lights](colour-space-ignored.md)
- [Some concave polygons were filled in](concave-polygons-filled.md)
- [Three controls are judged by only a part of the stage](controls-judged-by-part-of-the-stage.md)
- [With `--copies`, a replaced file was missed](copies-misses-edit.md)
- [A cropped EXR was stretched over all of uv](cropped-exr-stretched.md)
- [A cube map was taken for a latitude-longitude map](cube-map-taken-for-latlong.md)
- [Curves were not displaced, and points were by a multiple of their radius](curves-and-points-displaced-wrongly.md)
- [Cut-outs were shrunk to 1,024 texels in silence](cut-out-shrunk-to-1024.md)
- [Cut-outs and maps of opacity took the nearest texel](cut-outs-take-the-nearest-texel.md)
- [A dark USD light lost its image, its cone and its type](dark-light-loses-its-shaping.md)
- [A stage whose mesh light was dim, or whose instanced lamp was off, still got the default lights](dark-stage-gets-default-lights.md)
- [Some glows still turn the default lights on or off wrongly](default-lights-misjudge-some-glows.md)
- [`--denoise` darkened narrow crops](denoised-pixel-goes-black.md)
- [`--denoise` spoiled an image's edges, and left noise in narrow crops](denoiser-spoils-edges.md)
- [A depth that asked for the closest sample was a mean](depth-ignored-its-closest-filter.md)
- [`ferry diff` passed files that differ](diff-passes-different-files.md)
- [Dim lights in Blender's glTF files were 683 times too bright](dim-blender-lights.md)
- [The doctor called an etcd member down just after `ferry farm up`](doctor-after-farm-up.md)
- [The doctor blamed a sound standby for a frozen etcd member](doctor-blames-standby.md)
- [The doctor passed a standby that reached a former copy of the store](doctor-passes-a-standby-on-a-former-copy.md)
- [The doctor passed a standby with other tokens, another store or fewer copies](doctor-passes-a-standby-that-differs.md)
- [The doctor passes a standby that no worker reaches](doctor-passes-a-standby-that-no-worker-reaches.md)
- [The doctor passes a coordinator that cannot start](doctor-passes-nodes-that-cannot-start.md)
- [The doctor tries the store only from the leader](doctor-passes-unreachable-store.md)
- [`link/../x` was taken for another file](dots-after-a-link.md)
- [Every render layer has the fog](every-layer-has-the-fog.md)
- [Every level of detail is drawn at once](every-level-of-detail-is-drawn.md)
- [`--ocio-space` passed over an expression that was named `shadow_catcher`](expression-named-shadow-catcher-is-not-converted.md)
- [An EXR's colour is not divided by its alpha, as a TIFF's is](exr-is-not-divided-by-its-alpha.md)
- [A set that only glows got the default lights while the glow was off](faded-glow-turns-default-lights-on.md)
- [A frame whose lights had faded out got the default lights](faded-light-turns-default-lights-on.md)
- [A far camera saw a glowing surface through what covered it](far-camera-sees-through-covers.md)
- [A far point or spot light with no detailed geometry near it was rounded](far-lamp-alone-is-rounded.md)
- [A far light with no detailed geometry near it was lost](far-light-alone-is-lost.md)
- [Nested instances in a map's coordinates were misplaced, and vanished if they turned](far-nest-is-misplaced.md)
- [An asset in a map's coordinates lost its detail, or vanished, once it was instanced](far-prototype-vanishes.md)
- [In a map's coordinates, a skinned mesh and a curve vanished](far-rigs-and-curves-vanish.md)
- [Skin that is far from the origin lets too much light through](far-skin-is-too-clear.md)
- [A fast copy straightens the courses of an instancer's slow ones](fast-copy-straightens-slow-ones.md)
- [The transform of a volume's field prim is ignored](field-transform-ignored.md)
- [A ray inside five solids forgot one](fifth-solid-is-forgotten.md)
- [A USD fill light that was snapped to a window's glass took half of the sky's light from the room](fill-light-in-a-window-blocks-the-sky.md)
- [Light of over 1e15 from a baked emitter, a sky's texel or a very near lamp was cut](film-cuts-baked-emitters.md)
- [The film cut a contribution of over 1e15 if its source was under 1e9](film-cuts-fireflies.md)
- [Fine dots in a black and white map of opacity lost their share](fine-dots-lose-their-share.md)
- [Flat curves of solid glass are not white in a furnace](flat-glass-curves-are-dark.md)
- [Blender's export was not corrected once another tool had flattened it](flattened-blender-export-not-known.md)
- [Fog with no `height` flickers with the scene's bounds](fog-flickers-with-the-bounds.md)
- [A shot's fog was lit by a light that the stage keeps out of volumes](fog-ignores-a-lights-volume-controls.md)
- [A shot's fog was lit by a mesh light that the stage keeps out of volumes](fog-ignores-a-mesh-lights-controls.md)
- [The fog's default top was too high over a turned instance, or with a slanted `up`](fog-top-follows-boxes.md)
- [A local folder hid the farm's scene, and took its name](folder-hides-farm-scene.md)
- [Leaves took the colour of the texels that are cut away](foliage-takes-cut-away-colour.md)
- [After a move, the former store's word stood](former-stores-word.md)
- [Some forms of velocities gave no blur](forms-of-velocities-ignored.md)
- [`--frames` repeated the first frame of some animated stages](frames-repeat-first.md)
- [With `--resolution`, a USD camera's framing hung on the last digit of its aperture](framing-hangs-on-rounding.md)
- [A ribbon of glass that glows is not white in a furnace](glowing-glass-ribbons-are-not-thin.md)
- [A glowing pane lost the light beyond it at the last bounce](glowing-pane-loses-light.md)
- [glTF's attenuation tinted the opaque and the metal parts of a material](gltf-attenuation-tints-opaque-parts.md)
- [glTF's glass absorbed as if its node had no scale](gltf-glass-ignores-its-scale.md)
- [A null in a glTF file was taken for the default](gltf-null-is-taken-for-a-default.md)
- [glTF animation by pointer stands still](gltf-pointer-animation-stands-still.md)
- [A glTF skin or morph blurred through five poses, however it moved](gltf-skin-blurs-through-five-poses.md)
- [A glTF twin's edit went to another lamp](gltf-twins-swap-edits.md)
- [glTF's vertex colours were one to a triangle](gltf-vertex-colours-flat.md)
- [In a large scene, a shot's path of a group was taken for one object](group-beyond-the-list-is-one-name.md)
- [A light group changed how much a mesh light gave](group-changes-mesh-light.md)
- [A group changed the colour of a mesh light over 10,000 K](group-changes-temperature.md)
- [A mesh light in a group ignored what was said of its object](grouped-mesh-light-ignores-its-object.md)
- [A group's `arnold:normalize` and `arnold:aov` did not reach its lights](groups-controls-of-lights-are-dropped.md)
- [A spot that grows within the shutter keeps its first power](growing-spot-keeps-its-first-power.md)
- [What grew within the shutter kept the form that it began with](growing-surfaces-keep-their-first-form.md)
- [The camera in an EXR's header is not the picture's](header-loses-the-clipping-planes.md)
- [Displacement read the wrong channel, and float images lost their sign](height-and-normal-channels.md)
- [A camera that a shot holds still keeps the blur of the stage's move](held-camera-keeps-its-blur.md)
- [A light that a shot holds still keeps its streak](held-light-keeps-its-streak.md)
- [A spline's stepped key within the shutter leaves a streak](held-spline-leaves-a-streak.md)
- [A camera in a payload or an instance was passed over](hidden-camera-is-passed-over.md)
- [The glint of a glow that was hidden from diffuse rays went to the diffuse layers](hidden-glow-glints-as-diffuse.md)
- [A glTF camera under a hidden node was passed over](hidden-gltf-camera.md)
- [A frame that hid a payload cut to another camera](hidden-payload-changes-the-camera.md)
- [Lights that were switched off in a payload turned the default lights on](hidden-payload-gets-default-lights.md)
- [One holdout uncovers a stage's hidden cards](holdout-unhides-the-stages-cards.md)
- [Passes that hold each other out did not add up with a light cache](holdouts-change-the-light-cache.md)
- [Absorption ended at the first tinted thing in the water](ice-stops-absorption.md)
- [With a closed shutter, instances are not matched by their `ids`](ids-unmatched-with-closed-shutter.md)
- [The colour space, wrap or path of an image was misread](image-spaces-misread.md)
- [An image did not inherit its prim's colour space](images-ignore-their-colour-space.md)
- [`restore --patience` exited 0 on a mirror that lacked the data](impatient-restore-skips-its-comparison.md)
- [`--camera`, `--variant` and `--time` were ignored for a baked scene](import-options-ignored.md)
- [Some things that change a picture got a warning or no word](importers-only-warn-of-other-pictures.md)
- [An instanced lamp that was modelled away from its origin shaded itself](instanced-lamp-shades-itself.md)
- [Instanced lamps all took the first one's light link](instanced-lamps-share-a-link.md)
- [Skin turned dark once its asset was instanced](instanced-skin-is-darker.md)
- [If an instancer's first window was dark, all its lit windows got one colour](instancer-ignores-primvar-if-first-is-off.md)
- [A point instancer with one hidden id and several instances vanished](instancer-with-too-few-ids-vanishes.md)
- [Instances of a mesh with vertex colours all got the first one's tint](instances-share-first-tint.md)
- [Instances that differed were given the first one's prototype](instances-share-wrong-prototype.md)
- [A job was accepted under a sequence's request key](job-takes-a-sequences-key.md)
- [A job is taken back without its scene, and a push does not revive it](jobs-come-back-without-their-scene.md)
- [Karma's layers of reflection lack mirrors](karma-glossy-layer-lacks-mirrors.md)
- [Kept hits lack their motion vectors](kept-hits-lack-motion-vectors.md)
- [A request key was taken with other frames, and a resumed sequence mixed two versions](key-hides-a-changed-sequence.md)
- [A request key gave the image of another scene or shot](key-of-another-frame.md)
- [A light with keys stands still within the shutter](keyed-light-is-not-blurred.md)
- [Every copy of a lamp had the visibility of its first instance](lamps-take-first-instances-visibility.md)
- [A large seed with keys gave several frames the same noise](large-seed-stands-still.md)
- [A film of 256 sums lost light on a farm](largest-film-loses-light.md)
- [The layers of light groups come and go within a sequence](layers-come-and-go.md)
- [A level set with a wide outer band is too thin](level-set-with-wide-outer-band.md)
- [A prototype in a library lost its light's blockers](library-prototype-loses-blockers.md)
- [A prototype in a library lost its light's links](library-prototype-loses-links.md)
- [A clear light that was a rounding behind a pane was counted twice](light-behind-a-pane-counted-twice.md)
- [A light cache was a few percent too bright where most paths find no light](light-cache-brightens-past-barred-cells.md)
- [With a light cache, a room that is lit only through a narrow gap was too dark](light-cache-darkens-a-room-lit-through-a-gap.md)
- [A path that passed over its cell gained a bounce, and brightened dark places](light-cache-gives-a-path-a-further-bounce.md)
- [A light cache leaked light through a thin wall](light-cache-leaks-at-a-slanting-wall.md)
- [A light cache let a trace of light through a pleated wall](light-cache-leaks-faintly-behind-a-pleated-wall.md)
- [A control that Ferry knows for shapes is dropped on a light](light-drops-controls-of-shapes.md)
- [A USD light's connections, and the glow of a mesh light's material, were ignored](light-inputs-ignored.md)
- [Smooth-shaded boxes let daylight into a sealed room](light-leaks-into-sealed-room.md)
- [A light that grows from nothing stays dark](light-that-grows-from-nothing.md)
- [USD lights were changed or dropped in silence](lights-changed-in-silence.md)
- [The saturated lights of an ACEScg stage are clipped to Rec. 709](lights-clipped-to-rec709.md)
- [A light that was linked to a part of an instance shone on nothing](links-in-instances.md)
- [In a map's coordinates, the position that `ferry live` showed was metres off](live-copies-rounded-position.md)
- [`ferry live` changed or deleted the wrong light of a printed shot](live-edits-wrong-printed-light.md)
- [An emitter's controls were dead under a later pattern, and Off lost its gain](live-emitter-controls.md)
- [The final of `ferry live` was of the scene that a name had meant before](live-final-is-of-an-older-scene.md)
- [A failed Send final went unseen, and a double click sent two](live-final-unseen-or-doubled.md)
- [`ferry live` stopped watching a sky that was not there yet](live-forgets-late-sky.md)
- [`ferry live` kept an old sky](live-keeps-old-sky.md)
- [`ferry live` gave a deleted light's changes to a new one in its place](live-knows-lights-by-place.md)
- [`ferry live` lost control of a mesh light whose object was given a group](live-loses-a-regrouped-mesh-light.md)
- [`ferry live` missed a value clip that came to hide one on the search path](live-misses-a-clips-override.md)
- [`ferry live` kept the old picture when a sublayer was saved](live-misses-a-sublayer.md)
- [`ferry live` kept the old picture when a new file hid one on the search path](live-misses-an-override.md)
- [A click on a holdout in `ferry live` found "the sky"](live-pick-misses-holdout.md)
- [A click in `ferry live` missed the surface if the camera moved](live-pick-off-surface.md)
- [`ferry live` ignored an edited `shutter` and a saved source](live-reads-its-source-once.md)
- [A solo showed all the lights of a shot with over 16 groups](live-solo-shows-all.md)
- [`ferry live` gave a deleted light's changes to a new one](live-takes-new-light-for-deleted.md)
- [A lossy EXR made very bright light infinite](lossy-exr-made-bright-light-infinite.md)
- [A connection that USD could not follow was dropped in silence](lost-connections-ignored.md)
- [The bar in a light path expression binds more loosely than in OSL](lpe-bar-binds-loosely.md)
- [`channels` within a node's definition in a .mtlx file is ignored](materialx-channels-in-definition-ignored.md)
- [An empty `fromspace` skips the transform](materialx-empty-space-skips-transform.md)
- [A graph's input with `defaultgeomprop` in a .mtlx file is zero](materialx-graph-default-uv-is-zero.md)
- [`inherit` in a .mtlx file is ignored](materialx-inherit-ignored.md)
- [`geomcolor` ignores its `index`](materialx-later-geomcolor-is-the-first.md)
- [An override of a node in a .mtlx file is lost](materialx-node-override-lost.md)
- [Some MaterialX nodes gave other values than MaterialX's own library](materialx-nodes-differ.md)
- [A number in a .mtlx file is read in part](materialx-numbers-read-in-part.md)
- [What Ferry does not read of a .mtlx file passes in silence](materialx-unread-parts-pass.md)
- [A volume's material in a .mtlx file is lost](materialx-volume-material-lost.md)
- [A memo kept the name that an image's first user gave it](memo-keeps-first-label.md)
- [A push kept an asset that a newer file had come to hide](memo-misses-an-ancestors-search.md)
- [A blocker did nothing to what a mirror saw through a window](mirror-misses-blocker-before-pane.md)
- [A TGA file that starts at its right was mirrored](mirrored-tga.md)
- [A missing value clip made its mesh vanish](missing-value-clip.md)
- [Hair on a mesh loses its direction when it is mixed with another surface](mixed-hair-cards-lose-their-direction.md)
- [A moment of wrong bytes was taken for a loss, and lasting damage was forgotten](moment-of-wrong-bytes.md)
- [The layer `motion` changes the beauty's last bits, if the source has no shutter](motion-layer-changes-last-bits.md)
- [With the layer of motion, a thing of no size shows as a speck](motion-layer-shows-what-has-no-size.md)
- [Glowing curves that sway are pinched, or vanish](moving-glowing-curves-are-thin.md)
- [A moving instance's blocker ran ahead of its lamp](moving-instance-misplaces-blocker.md)
- [What moved while the shutter was open was drawn standing still](moving-prims-drawn-still.md)
- [Smoke that had velocities only where it was lost its mass](moving-smoke-loses-mass.md)
- [Hiding one object could hide another](names-collide.md)
- [Glass within glass refracted as if it were in air, and Arnold's priorities were dropped](nested-glass-refracts-as-in-air.md)
- [A new leader counted a vanished store as a copy](new-leader-counts-a-vanished-store.md)
- [A name's new scene was rendered with its removed scene's camera and lights](new-scene-gets-removed-shot.md)
- [A normal map under a texture transform was lit from the wrong side](normal-map-turns-with-its-uv.md)
- [A normalized light that changes size within the shutter gains or loses power](normalized-light-gains-power.md)
- [After going back, 289be607 may give an expired job's number again](numbers-after-going-back.md)
- [A farm that knew that etcd had gone back in time rendered a name's older scene](old-records-while-keepers-are-down.md)
- [An image with one copy was reported to have two](one-copy-is-called-two.md)
- [One pack was taken for a whole image](one-pack-taken-for-an-image.md)
- [A subdivision surface was too coarse for all but its first primvar](only-the-first-slot-makes-the-dicer-cut.md)
- [An OpenCue job did not pin an image that followed a comment](opencue-misses-a-commented-image.md)
- [An OpenCue sequence mixed two versions of its shot](opencue-mixes-shots.md)
- [An operator who had been an artist was given an older scene](operator-renders-own-old-scene.md)
- [A .mtlx file's image made a scene's id depend on its package's name](packaged-image-changes-the-id.md)
- [After a move, a job was done with tiles that only the former store had](packs-in-the-former-store.md)
- [The page hides why an image cannot come](page-hides-why-an-image-cannot-come.md)
- [The page went on saying that the store was away after it was back](page-keeps-an-old-holdup.md)
- [After `--supersede` with another scene, the page's Cryptomatte keeps the old scene's names](page-keeps-an-old-scenes-names.md)
- [The pages were behind nine-digit numbers, allowed kinds and area lights' cones](pages-behind-new-features.md)
- [A link by pattern was dropped in nests and point instancers](pattern-link-is-lost-in-nests.md)
- [pbrt's `encoding` of a gamma was applied to an image of floats](pbrt-gamma-bends-floats.md)
- [A pbrt scene's includes could be of two versions](pbrt-includes-mix-versions.md)
- [A pbrt image that gave a number was read by its colour, and not its alpha](pbrt-number-ignores-alpha.md)
- [A PLY file of doubles in a map's coordinates lost its detail](ply-doubles-rounded.md)
- [Points and shapes ignored their texture coordinates](points-and-shapes-ignore-their-uv.md)
- [Points that only value clips give are not blurred](points-only-in-clips-are-sharp.md)
- [A link that moved during one push spoiled all later pushes](poisoned-stamp.md)
- [A USD mesh with a skeleton or a blend shape lost its normals](posed-meshes-lose-normals.md)
- [A prim that was relocated out of a payload was missing](prim-lacks-its-opinions-in-another-payload.md)
- [A print that was made with `--camera` or `--variant` rendered the default ones](print-forgets-its-camera.md)
- [An unedited print froze the stage's `objects` and `materials`](print-freezes-objects.md)
- [A shot with a camera of its own was blurred by the motion of the scene's](printed-shot-follows-camera-motion.md)
- [Deleting one of a print's twin lights froze the rest](printed-twins-freeze.md)
- [Two builds whose rays or messages differed could share a farm](probe-blind-to-records.md)
- [Samples and ray depths on a render product were dropped](products-effort-is-dropped.md)
- [A point instancer that is a proxy dropped the parts that are for rendering](proxy-instancer-drops-its-render-parts.md)
- [A publish during one push gave every later push the old version](publish-during-a-push-poisons-later-pushes.md)
- [A push said "Read 9 of 8"](push-counts-files-twice.md)
- [Damage in the store that only a client has seen is not mended](push-does-not-mend-what-verify-found.md)
- [A push left out a far PLY file of doubles](push-drops-ply-of-doubles.md)
- [A push forgot what had been said as a payload was loaded](push-forgets-what-a-payload-said.md)
- [The push that should mend the store left most lost blobs lost](push-leaves-lost-objects.md)
- [A push missed a value clip that was written or edited](push-misses-a-clip.md)
- [A push missed a nearer layer that an expression named](push-misses-a-layer-that-an-expression-names.md)
- [A file that was saved during a push gave a scene of neither version](push-mixes-two-versions.md)
- [A push mixed two versions of a USD payload](push-mixes-versions.md)
- [The Python client reset the rest of the fog](python-fog-not-merged.md)
- [Python and the API dropped the scene's lights, and ignored a long shutter](python-has-its-own-merge.md)
- [Fog over an animated, quantized glTF mesh gave a black frame](quantized-gltf-blackens-fog.md)
- [The queue's rows slide under a resting pointer, so a click changes another job](queue-rows-slide-under-the-pointer.md)
- [A reader took the end of an earlier push for the end of its own](reader-believes-earlier-push.md)
- [Readers of two versions of a file took each other's scene, or waited for ever](readers-of-two-versions.md)
- [`refine` of a sequence ignored the options for its files](refine-drops-options-for-the-file.md)
- [A backup that had exited 75 was made later, and pinned the store](refused-backup-is-made-later.md)
- [The page's Regions paints a scene that is safe in the store as "Lost"](regions-paints-a-stored-scene-lost.md)
- [Controls that only another renderer reads were ignored](renderers-controls-ignored.md)
- [The lamp of a resized Blender asset was four times as bright once flattened](resized-blender-export-is-too-bright.md)
- [A shot's `resolution` left the scene's crop in its old pixels](resolution-misplaces-crop.md)
- [`restore` of a removed backup exited 0 on the farm that came from it](restore-of-a-removed-backup-exits-0.md)
- [`restore` exited 0 on a mirror that lacked the backup's scene and image](restore-of-an-unfinished-mirror-exits-0.md)
- [After a restore, a job's number goes to another artist's job](restore-reuses-job-number.md)
- [In a sharp frame, a small curve has only the vectors of its axis](rolling-curve-has-no-vectors.md)
- [Rough solid glass shows twice a light that it does not shade](rough-glass-shows-unshaded-light-twice.md)
- [The roughest coat over metal was up to 1.36 times too bright](roughest-coat-over-metal.md)
- [Moving smoke depended on its folder, and instances on their package's name](scene-depends-on-its-folder.md)
- [A scene's id depended on the number of cores, and on which units had memos](scene-depends-on-who-read-what.md)
- [A metallic UsdPreviewSurface with an opacity below one became an opaque white mirror](see-through-metal-turns-opaque.md)
- [Sequences and OpenCue jobs mixed two versions after a publish that left the times of files alone](sequence-misses-a-publish.md)
- [A sequence mixed two versions of an asset that was published meanwhile](sequence-mixes-a-resolvers-versions.md)
- [A sequence mixes two versions of a stage that is saved meanwhile](sequence-mixes-versions-of-its-source.md)
- [A sequence read all its images again when one that had keys changed](sequence-rereads-images.md)
- [A save of the shot file in mid-sequence changed the later frames](sequence-rereads-shot.md)
- [A sequence took up a new layer that hid one on the search path](sequence-takes-up-a-new-layer.md)
- [Links after the sixteenth were dropped, and a link to a part was widened to its instance](seventeenth-link-lights-everything.md)
- [A shader's inputs in a USD layer are not checked](shader-inputs-pass-unread.md)
- [A shape had its own uv only for its material's first set](shapes-have-uv-only-in-the-first-slot.md)
- [A rigged shape, and a reset transform in an instance, were misplaced](shapes-ignore-skeletons.md)
- [`--threads` decided whether an instancer was seen](shared-prototype-takes-first-visibility.md)
- [A sharp bake gave a layer of zero vectors](sharp-bake-gives-no-vectors.md)
- [A sharp frame of a stage with no shutter has no motion vectors](sharp-frame-has-no-vectors.md)
- [A sharp frame's motion vectors leave out a keyed camera](sharp-frame-lacks-camera-vectors.md)
- [`"shutter": 0` misses the frame's time if the camera's shutter leaves that out](sharp-frame-misses-its-time.md)
- [Curves with too few points were dropped or shortened](short-curves-vanish.md)
- [A sequence lost its `shutter` with its file, and long lists took quadratic time](shot-file-is-outlined-again.md)
- [A shot file that was keyed as a whole lost its lights](shot-keyed-whole.md)
- [A stand-in for an unseen shape reaches the picture](shot-shows-a-stand-in.md)
- [A shot's blockers dropped the stage's filters with no word](shots-blockers-drop-the-stages.md)
- [A mesh light that shrank fiftyfold shone out of its case](shrinking-mesh-light-leaves-its-surface.md)
- [A shot's `shutter` did nothing if only a grid of velocities moved](shutter-ignores-velocity-grids.md)
- [One artist's `shutter` changed what a pushed name meant](shutter-moves-name.md)
- [A lamp shone through a near shade, and very bright light was cut](silent-limits.md)
- [Four more values are dropped with exit 0](small-controls-still-dropped.md)
- [Small parts of a large subdivision mesh were not round](small-parts-not-round.md)
- [Plain smoke ignored `displayOpacity`, and a field named `displayColor`](smoke-ignores-display-opacity.md)
- [A window with a roughness map let in up to twice the light](smudged-window-doubles-light.md)
- [A leader that comes back from a snapshot of its machine gives job numbers twice](snapshot-repeats-job-numbers.md)
- [A soft cut-out was denser along the edges of its triangles](soft-cut-out-tested-twice.md)
- [With no pixel filter, a soft cut-out was speckled at any number of samples](soft-cut-outs-never-converge.md)
- [An older rig kept its bind pose, and a studio's own prim was refused](sound-stages-misread.md)
- [A minute mesh within 1,024 of its prototype's zero was rounded away](speck-near-prototypes-zero.md)
- [Smoke with its velocity in three grids is sharp](split-velocity-fields-ignored.md)
- [A USD stage baked to another scene for each number of cores](stage-depends-on-cores.md)
- [A stage's ray depths were dropped](stage-ray-depths-were-dropped.md)
- [The queue showed another job's thumbnail](stale-thumbnail.md)
- [An anisotropic standard surface was much smoother than MaterialX's](standard-surface-anisotropy-too-smooth.md)
- [A still with no time did not blur its shot's keys](still-does-not-blur-its-keys.md)
- [Commands around the store said or did the wrong thing](store-commands-that-misled.md)
- [A sharp scene that d44ac740 baked could no longer be blurred](stored-sharp-scene-refuses-a-shutter.md)
- [One triangle near zero spoiled a scene that lay far from it](stray-spoils-far-scene.md)
- [An instance that was stretched or sheared had blurred textures](stretched-instances-blur-textures.md)
- [A submit of an older version left the name on the newer one](submit-leaves-name.md)
- [One `submit` of a file hid the farm's name from an artist for good](submitted-file-hides-a-name.md)
- [A subset with no family lost its material in silence](subset-without-a-family-is-ignored.md)
- [Subsets lost their materials in a prototype under a class](subsets-of-class-prototypes.md)
- [Curves with subsurface are black](subsurface-curves-are-black.md)
- [Subsurface with an opacity under one loses light](subsurface-with-opacity-loses-light.md)
- [An override on the shader of a .mtlx file's surface was lost](surface-shaders-override-is-lost.md)
- [An asset's folder that was swapped by renames gave a scene of neither version](swapped-folder-mixes-versions.md)
- [A damaged copy of a texture gave a wrong image](swapped-texture.md)
- [Controls that turn something off are taken for measures of effort](switches-taken-for-effort.md)
- [What a prim pointed at in another payload was lost](targets-in-unloaded-payloads.md)
- [`temperature` had the wrong colour with `"convert_colors": false`](temperature-ignores-acescg.md)
- [A textured instance depended on its package](textured-instance-depends-on-its-package.md)
- [A thin thing lost its texture along its length](thin-things-lose-their-texture.md)
- [A cut-out's threshold was applied to whole texels](threshold-cuts-whole-texels.md)
- [`--time` took a shot's first keys, and one `shutter` for all frames](time-ignores-keys.md)
- [glTF's diffuse transmission darkened the metal of the same material](translucency-darkens-metal.md)
- [Two triangles could share the 32 bits that settle a tie](triangles-that-share-a-name.md)
- [A text PLY file that was cut within its last number was accepted](truncated-text-ply.md)
- [A .usdz that was cut short was accepted](truncated-usdz.md)
- [A tumbling mesh light in a group lit its own surface](tumbling-light-lights-itself.md)
- [A mesh light in a group went dark as it turned about two axes](tumbling-mesh-light-goes-dark.md)
- [Two area lights in one place lost light](twin-lights-lose-light.md)
- [Of two sloping surfaces in one place, one could shade the other](twin-surfaces-shade-each-other.md)
- [Of two detailed places that are very far apart, one loses its detail](two-far-places-lose-detail.md)
- [`ferry bake a.usda b.usda` gave the second file the first's bindings](two-stages-swap-materials.md)
- [A .tx that was converted to ACEScg, or to a space with blanks in its name, was decoded from sRGB again](tx-converted-to-acescg-decoded-twice.md)
- [A cut at a UDIM border could open a crack at a seam](udim-cut-cracks-seams.md)
- [A UDIM set of heights dropped to zero along the far borders of its tiles](udim-displacement-drops-border.md)
- [UDIM tiles of a USD stage were lost](udim-tiles-lost.md)
- [A lamp that was never drawn left an animation black](undrawn-lamp-turns-default-lights-off.md)
- [What was not drawn raised the fog's top](undrawn-things-raise-the-fog.md)
- [A primvar that did not fit hid sound velocities](unfit-primvar-hides-velocities.md)
- [Other renderers' controls that are on none of Ferry's lists are dropped in silence](unlisted-controls-pass-in-silence.md)
- [A store that was not mounted was said to have no backups](unmounted-store-has-no-backups.md)
- [Speeds with no samples froze an instancer](unsampled-speeds-freeze-instancer.md)
- [Velocities with no samples took the blur from a cache](unsampled-speeds-take-blur.md)
- [A light that a rough sheet of glass does not shade counted twice beyond it](unshaded-light-counts-twice-beyond-a-rough-sheet.md)
- [A light that solid glass does not shade counted twice beyond that glass](unshaded-light-counts-twice-beyond-glass.md)
- [A light that water did not shade left its bed black](unshadowed-water-turns-black.md)
- [An old Y-up folder whose camera looked steeply up was taken for Z-up](upward-camera-is-taken-for-z-up.md)
- [Parts of a stage's camera and render settings were ignored](usd-camera-and-settings-ignored.md)
- [USD geometry that Ferry could not draw was left out](usd-geometry-left-out.md)
- [A normalized IES profile was divided by its peak, where USD keeps the light's energy](usd-ies-normalize.md)
- [A USD light that nothing showed cast a black shadow](usd-lights-cast-shadows.md)
- [A USD light that excluded a few props lost its halo, or shone through the fog undimmed](usd-link-drops-fog.md)
- [A USD material was not the one that its file means](usd-material-not-the-files.md)
- [The last column of a USD matrix was dropped](usd-matrix-loses-its-w.md)
- [Several more inputs of a USD stage were changed with no warning](usd-more-silent-changes.md)
- [One artist's setting of USD changed another's push](usd-setting-reaches-anothers-push.md)
- [A stage's first camera, or its render settings, were passed over in silence](usd-settings-passed-over.md)
- [Several small things in a source were changed with no warning](usd-silent-approximations.md)
- [A USD spot light made no highlight on car paint, glass, water or chrome](usd-spot-has-no-reflection.md)
- [A stage's lights did not do what UsdLux says](usdlux-inputs-ignored.md)
- [A mesh light that is scaled to zero shines through a tight case](vanishing-mesh-light-leaks.md)
- [One artist's `submit --variant` changed what a pushed name meant for everybody](variant-moves-name.md)
- [A vast floor was shaded in the wrong place](vast-floor-moves-its-hits.md)
- [A stage that asks for vectors stopped the shot's own blur](vectors-of-a-stage-stop-the-shots-blur.md)
- [`verify` exits 1 for the old number of a job that an upgrade started again](verify-of-restarted-job-exits-1.md)
- [USD's vertex colours turned grey at a distance and in bounce light](vertex-colours-turn-grey.md)
- [The visibility and matte primvars of other renderers were ignored](visibility-primvars-ignored.md)
- [A volume's glow ignored the gain and tint of its group](volume-glow-ignores-its-group.md)
- [A wide nest's scene depended on `--memory`](wide-nest-depends-on-memory.md)
- [A nest that was both wide and large was misplaced](wide-nest-is-misplaced.md)
- [A rectangle that widens within the shutter also widens its cone](widening-light-widens-its-cone.md)
- [What an importer could not render ended in exit 0](wrong-pictures-exit-0.md)
- [A Z-up stage's spot lost its own top](z-up-spot-loses-its-top.md)
- [A Z-up stage has the defaults of a Y-up one](z-up-stage-has-y-up-defaults.md)

## Fixed: security

- [Any artist could replace another's finals, or hold up their sequence](artist-replaces-anothers-finals.md)
- [An artist could take more than their share of the disks in three ways](artists-share-has-gaps.md)
- [A backslash in a pattern led out of a bucket's prefix](backslash-leaves-the-outputs.md)
- [One artist could fill small disks for good through the cache of summaries](bake-cache-fills-disks.md)
- [An artist could forge another's blob](forged-blob.md)
- [An artist could put her own texture into another's push](forged-summary.md)
- [Names, folders and wheels were trusted too far](hardening.md)
- [A page over plain HTTP could give orders through an operator's browser](http-origin.md)
- [The store of an earlier release stayed open to all if its nodes were started by hand](older-store-stays-open.md)
- [One artist could use up every name, scene or disk](one-artist-takes-all.md)
- [An artist could rename and remove another's scene](others-scene.md)
- [A restore, or an etcd that goes back in time, revives revoked tokens](restore-revives-revoked-token.md)
- [A token that root had revoked went on working](revocation-makes-tokens-unreadable.md)
- [A coordinator that has just started serves a revoked token](revoked-token-passes-at-start.md)
- [A revoked token still worked at some coordinators](revoked-tokens.md)
- [Another artist's scene could make the client upload a private image](scene-names-a-path.md)
- [Every user could read a secure farm's store and logs](secure-farms-store-is-open.md)
- [A stranger could use up etcd's descriptors](strangers-use-up-etcds-descriptors.md)
- [Submits whose images never came swelled the leader without bound](unfinished-submits-swell-leader.md)
- [A web page could write to the etcd of a farm without secrets](web-page-writes-to-etcd.md)

## Fixed: crashes

- [An exception that was no `Error` ended the node](any-exception-ends-a-node.md)
- [Blender's add-on failed on a sky that was mapped as a vector](blender-fails-on-a-sky-mapped-as-a-vector.md)
- [A command could crash as it exited, after it had succeeded](crash-at-exit.md)
- [A node could crash as it detached a short thread](detached-thread-race.md)
- [A damaged errand could lead a ray out of a tree](errand-behind-its-ray.md)
- [A ray that had hit a light which the shot lacks killed a worker](forged-light-hit-kills-worker.md)
- [A worker read an index that it had no room for, and returned free memory too late](index-read-past-the-cap.md)
- [Installing the packages in a chroot killed the machine's other etcd processes](install-kills-other-etcds.md)
- [A queue of very large frames outgrew the leader's memory](large-frames-outgrow-the-leader.md)
- [The leader's memory grew with every version of a big scene](leader-outgrows-its-memory.md)
- [A failed read or a full disk aborted the worker](lost-state-aborts-keeper.md)
- [A frame with 64 path layers killed small workers](many-layers-kill-small-workers.md)
- [A network with many lookups killed workers that have many threads](many-lookups-kill-workers.md)
- [A malformed message could end a worker some time later](messages-end-a-worker.md)
- [A missing record of a worker would have stopped every leader](missing-worker-record.md)
- [Looking at the layer `motion` killed workers and coordinators](motion-layer-kills-nodes.md)
- [A scene named with another's id left a record that killed every leader](name-like-an-id.md)
- [One record from another version killed every leader](old-job-kills-every-leader.md)
- [Sound OpenVDB files were refused, or ran the client out of memory](openvdb-log-lands-in-the-pipe.md)
- [A pattern that crashes USD was blamed on a damaged layer](pattern-crashes-usd.md)
- [Removing a scene with 99 names killed both coordinators](removal-of-many-names.md)
- [An index that repeated a companion killed every worker](repeated-companions.md)
- [Skies that shared an image took a worker past its cap](shared-sky.md)
- [A job's damaged counts could stop each leader in turn](short-counts-stop-every-leader.md)
- [A small worker loaded a shot that was twice its cap](small-worker-passes-cap.md)
- [The kernel's socket buffers have no bound in total](socket-buffers-not-bounded.md)
- [A peer's split samples could stop a keeper](split-samples-pass-the-range.md)
- [Many jobs with many layers took workers past their cap](tracers-pass-the-cap.md)
- [Two classes were both named `RollCall`](two-classes-of-one-name.md)
- [Two types were both `ferry::Rank`](two-types-named-rank.md)
- [A ray with an extra that no ray has aborted its worker](unknown-extra-aborts-worker.md)
- [Two odd stages ended in a Python traceback](usd-tracebacks.md)
- [A viewer could run the leader out of memory](viewer-swells-leader.md)

## Fixed: hangs

- [An abandoned push held up a drain](abandoned-push-blocks-drain.md)
- [An acknowledged sequence stopped when its room was taken, or a small worker joined](acknowledged-sequence-loses-its-room.md)
- [A backlog kept its own scene off empty disks](backlog-keeps-its-scene-off.md)
- [A backup kept a full store full](backup-keeps-a-full-store-full.md)
- [One unreadable index locked a restored farm](bad-index-locks-a-restored-farm.md)
- [An archived frame, or one of over 5 GB, paused its sequence for good](bucket-pauses-a-sequence-for-good.md)
- [A push made no progress, and gave no reason, while a large frame was traced](busy-farm-starves-push.md)
- [A busy worker accepted connections more slowly than they came, and was put in quarantine](busy-worker-accepts-too-slowly.md)
- [Cancelled tries shut a farm with a store for good](cancelled-tries-shut-the-farm.md)
- [One crash stranded an accepted frame if another disk was small](crash-strands-a-job-beside-a-small-disk.md)
- [The workers of two machines that could not reach each other took turns in quarantine, and jobs paused](cut-machines-take-turns-for-ever.md)
- [A worker that reached nobody changed places with its peers for ever, and no job ended](cut-off-worker-changes-places-for-ever.md)
- [A job whose damaged counts passed its order was traced for ever](damaged-counts-pass-the-order.md)
- [With a dead name server, an election took a minute, or never ended](dead-name-server-stalls-elections.md)
- [A sequence was accepted though its deep file could never be written](deep-files-name-is-not-checked.md)
- [`--denoise` with many layers stands still on workers of 512 MB](denoise-stalls-with-many-layers.md)
- [`--denoise` delivers nothing while the store is down](denoise-waits-for-a-failing-store.md)
- [A sequence that nobody could denoise was acknowledged and traced, and never written](denoised-sequence-is-never-written.md)
- [A drain took the only workers that a job fitted](drain-leaves-no-worker-for-a-job.md)
- [A bake task kept the compute threads from frames for minutes](endless-bake-task.md)
- [A job with very costly rays kept the compute threads, even after it was cancelled](endless-turn.md)
- [Ordinary use filled etcd, and nothing cleared its alarm](etcd-fills-up.md)
- [`farm up` waited a minute and failed, for want of `farm.json` or with a new `ca.pem`](farm-up-waits-in-vain.md)
- [Repairs stood still for 20 s after both holders of a blob had gone](fetch-waits-for-lost-holders.md)
- [Finished sequences kept every place for scenes, and could not be removed](finished-sequences-shut-out-pushes.md)
- [Another farm's tile state with more samples stopped a job](foreign-state-past-end.md)
- [A new etcd cluster did not form if one member was late, and another was killed before it had sealed its log](founder-killed-before-its-seal.md)
- [A new etcd cluster never formed if its first member was killed as it started](founding-stops-after-a-kill.md)
- [A new etcd cluster did not form if all its members were killed as they founded it](founding-stops-if-all-are-killed.md)
- [Frames that waited for a failing store's texture pages held up those that needed none](frames-without-pages-hold-the-farm.md)
- [A frozen warden kept its member from starting again](frozen-warden-keeps-ports.md)
- [A full queue refused the later frames of a sequence](full-queue-refuses-a-sequences-later-frames.md)
- [One disk that garbled its writes hung jobs and pushes](garbling-disk.md)
- [`ferry generate` got nowhere beside any frame on workers of 128 MB](generate-starves-beside-frames.md)
- [Workers whose writes to the store hang stop pushes](hanging-puts-stop-pushes.md)
- [The hull of a forest, or of a dome of balls, stalled a bake](hull-of-a-crowd-takes-hours.md)
- [A job with a Cryptomatte outgrew the disks](image-outgrows-disks.md)
- [Repairs of finished images filled every disk, and accepted jobs paused](image-repairs-fill-disks.md)
- [A restore that exits 75 can leave its claim on the store](impatient-restore-leaves-its-claim.md)
- [A job could get nowhere for ever, with no reason, and keep others out](job-gets-nowhere.md)
- [An accepted job waited ten minutes behind images that were past their time](job-waits-for-booting-workers-room.md)
- [Jobs that fitted no worker were accepted, and held up others](jobs-that-fit-no-worker.md)
- [Healthy workers with a very large library went down and up, and pushes never ended](large-library-starves-heartbeats.md)
- [A large network took minutes to read](large-networks-read-slowly.md)
- [`ferry render` all but hung on a region whose masks were larger than `--memory`](large-region-read-for-every-ray.md)
- [While losses were reported all the time, rays that were only late were traced again and again](late-rays-are-taken-for-lost.md)
- [A sequence waits for ever for a later frame that the farm could never hold](later-frame-that-cannot-fit-waits-for-ever.md)
- [A leader that alone cannot reach the store keeps the lead](leader-without-the-store-keeps-the-lead.md)
- [One coordinator's bad `tokens` file shut out every client](leader-without-tokens.md)
- [A link that dropped large packets stalled frames and pushes](link-drops-large-packets.md)
- [Save in `ferry live` hung while another program had a lock on the shot's folder](live-save-waits-for-a-locked-folder.md)
- [`ferry live` kept the old picture if a sublayer was saved just after the root](live-stalls-after-two-saves.md)
- [A drain never ended beside a scene whose index was lost](lost-index-blocks-drain.md)
- [While a scene's index was lost, removed scenes were not collected](lost-index-stops-collection.md)
- [An old image that had lost a tile was waited for for ever](lost-old-image-waited-for-ever.md)
- [Many workers on few cores traced the same pieces over and over](many-workers-repeat-their-work.md)
- [Five nested instancers of minute copies take minutes to trace](minute-nests-never-end.md)
- [A name that was not UTF-8 was asked for without end, and with a hung log stopped the API](name-not-utf8.md)
- [Of two workers, the one whose link dropped large packets was kept, and no image could be fetched](narrow-link-keeps-the-wrong-worker.md)
- [Importing nested native instances never ended under a rig or a collection](nests-read-copy-by-copy.md)
- [A scene of another version blocked pushes, even its own](old-scene-blocks-pushes.md)
- [Superseded tile states filled slow disks, and an accepted job paused for good](old-tile-states-fill-disks.md)
- [Tries past their time kept a scene off the disks](old-tries-keep-scenes-off.md)
- [After etcd has gone back in time, one dead rack of two stops the farm](one-rack-stops-a-recall.md)
- [Large scene records made a whole plan too big to send](oversized-plan.md)
- [A tile state over 1 MB was dropped, and traced again for ever](oversized-tile-state.md)
- [A frame that lacked texture pages stopped every other frame](parked-hits-stop-other-frames.md)
- [The passes of one command waited for each other's room for ever](passes-wait-for-each-others-room.md)
- [Paused jobs kept the push that they waited for off the disks](paused-queue-refuses-its-scene.md)
- [A paused frame's tiles on a small disk stopped another frame](paused-tiles-strand-another-job.md)
- [Two programs that poll for backups starve each other](polled-backups-starve-each-other.md)
- [A collection's predicate over nested instances can take hours to read](predicate-reads-for-hours.md)
- [A push waited 20 s for a worker that was cut off in mid-push](push-sometimes-waits-for-a-cut-off-worker.md)
- [One cut link at a standby stopped every push](push-sticks-to-cut-gateway.md)
- [Python waited for ever for a job's printed number, and refused farms that `ferry` takes](python-refuses-what-ferry-takes.md)
- [Workers that all could not reach each other took turns in quarantine for ever](quarantine-goes-round-for-ever.md)
- [The worker that is taken out for a broken link may have a blob's last copy](quarantine-hides-last-copy.md)
- [The end of a broken link that stayed up could be the one that the farm could not work with](quarantine-keeps-the-wrong-end.md)
- [While the store is down, a new leader takes no `refine`](refine-waits-for-a-failing-store.md)
- [A refinement waited for a state that the job it refines no longer had](refinement-waits-for-a-lost-state.md)
- [Backups that come more often than `keep-images` stop all expiry](regular-backups-stop-expiry.md)
- [A folder store that hung for over six minutes stays dead after it is mounted again](remounted-store-stays-dead.md)
- [A repair filled a volume that workers share](repair-fills-shared-volume.md)
- [A sequence that is submitted again with its request key does not send its lost image](repeated-sequence-sends-no-lost-image.md)
- [A push crawled after a coordinator's machine had lost power](replies-lost-after-a-power-loss.md)
- [Frames went on resting in an outage, though the workers with their pages were back](rest-outlasts-the-pages-return.md)
- [A leader that keeps restarting keeps the lead](restarting-leader-keeps-the-lead.md)
- [On a slow shared disk, half of a big farm was taken for hung, again and again](resting-disks-make-others-hang.md)
- [Retries can swamp a store that serves very few calls, and the frame never starts](retries-swamp-a-tiny-store.md)
- [Pushes and uploads took the disk that accepted jobs needed](room-of-accepted-jobs.md)
- [A push or a job was refused for room that the farm could have made](room-that-never-came.md)
- [One stray object with an odd key stops all collection in an S3 store](s3-odd-key-stops-collection.md)
- [1,024 animated frames closed the farm to new scenes for good](scene-limit-never-frees.md)
- [A stored scene's second copy took the room of its only job](second-copy-takes-the-only-jobs-room.md)
- [A sequence added little or nothing to the backlog, and waited for workers that were gone](sequence-never-wakes-an-empty-farm.md)
- [The shots of sequences and refinements filled the disks and etcd](sequences-shots-are-not-counted.md)
- [Sequences stayed stuck after a hung share was mounted again](sequences-stay-stuck-after-a-remount.md)
- [A small home shed the same rays again and again](shedding-keeps-its-window.md)
- [A finished tile was not copied while its first keeper was blamed for a stall](shunned-keeper-hides-its-tile.md)
- [Clocks that are 20 minutes off shut a farm with an S3 store](skewed-clock-shuts-an-s3-store.md)
- [Many skies were repaired into the same free room, and filled the disks](sky-repairs-share-their-room.md)
- [The web page never got a picture or a download from very slow disks](slow-disks-stop-the-page.md)
- [A finished image could not be fetched from slow disks](slow-disks-withhold-image.md)
- [When etcd was slow or the records were large, no leader lasted](slow-etcd-deposes-leaders.md)
- [A slow etcd or a busy coordinator locked the clients out](slow-etcd-locks-out-clients.md)
- [Slow name lookups kept a farm from coming together](slow-name-lookups.md)
- [A link broke although its peer was reading steadily](slow-reader-breaks-its-link.md)
- [A slow unit was thrown away when it was nearly done](slow-unit-is-thrown-away.md)
- [A frame whose units were slow had them thrown away again and again](slow-units-thrown-away.md)
- [No leader was elected while etcd read promptly and wrote slowly](slow-writes-prompt-reads.md)
- [One small disk kept a stored scene off all the disks](small-disk-keeps-a-stored-scene-away.md)
- [A small newcomer stranded a queued frame](small-newcomer-strands-a-queued-frame.md)
- [Workers that were short of CPU time went down and came up for ever, and nothing was finished](starved-workers-flap.md)
- [After etcd went back in time, the workers ignored the new leader](term-used-twice.md)
- [A thousand workers on 32 cores lost their rays for want of texture pages, and got nowhere](thousand-workers-lose-their-pages.md)
- [A light cache's training filled the disks, and stopped the farm](training-fills-the-disks.md)
- [Two workers that cannot reach the store stop pushes](two-workers-without-the-store-stop-pushes.md)
- [A move of the store stayed made after its coordinator had been corrected](undone-move-stays-made.md)
- [A leader that only the clients cannot reach keeps the lead](unreachable-leader-keeps-the-lead.md)
- [The upgrade from 50a9a74 left the farm with no leader](upgrade-leaves-no-leader.md)
- [After a new build, a farm with an unfinished job could not start](upgrade-strands-local-farm.md)
- [An upgrade onto new workers left a job paused for a day](upgrade-with-new-workers-strands-a-job.md)
- [A farm that d44ac740 restored takes no order if it is upgraded while its store is down](upgraded-restored-farm-needs-its-store.md)
- [`ferry verify` was silent for minutes while a region had no copy](verify-outlasts-patience.md)
- [A worker that came back under another number, or to another farm, stopped jobs for good](worker-with-a-new-identity.md)
- [One worker that reaches no gateway stalls all pushes](worker-without-gateway-stalls-pushes.md)
- [A wrong size in a submit stalled the farm, or killed workers](wrong-blob-size.md)
- [`timeCodesPerSecond = 0` spins for ever](zero-time-codes-a-second-hangs.md)

## Fixed: other broken promises

- [`ferry remove --unused` left the parts of an abandoned bake](abandoned-bake-outlasts-remove-unused.md)
- [A coordinator that had once had the new location moved the farm back](abandoned-move-lets-a-standby-move-back.md)
- [A USD material that absorbs could not be named by its path](absorbing-glass-cannot-be-named.md)
- [A deep product that was allowed stopped a render that used to work](allowed-deep-product-stops-the-render.md)
- [Paths with backslashes were called missing](backslashes-are-called-missing.md)
- [A backup's hard link stopped a sequence](backup-link-stops-a-sequence.md)
- [Backups that two farms have given one name cannot be restored](backups-of-one-name-cannot-be-restored.md)
- [Bad input that only a worker found gave exit 1](bad-input-exits-1-on-a-farm.md)
- [A bad upload was answered as a fault of the farm](bad-upload-blames-the-farm.md)
- [A bake did not bound its tables, or a glTF file's JSON](bake-tables-unbounded.md)
- [`--frames` of a bake is refused even where its pose is the one that is meant](baked-frame-is-refused.md)
- [Blender's add-on failed on any curve with a bevel, with USD's "Cycle detected"](blender-cannot-render-a-bevelled-curve.md)
- [Blender's exports were refused for the names of their sets of uv](blender-uv-names-are-refused.md)
- [A shot that named what a glTF pointer hides stopped the sequence](blinking-gltf-node-stops-a-sequence.md)
- [A blocker that a light names twice is refused](blocker-named-twice-refused.md)
- [`bundle.sh` deleted the old bundle and the new one if the folder's name ended in a slash](bundle-deletes-its-own-draft.md)
- [When every disk is busy, a frame crawls, and much of it is traced twice](busy-disks-repeat-work.md)
- [Cancelled tries were not in an artist's share of the disks](cancelled-tries-escape-the-share-of-disks.md)
- [One sample's indirect light could add more than `clamp`](clamp-does-not-bound-a-sample.md)
- [Copying `tokens` to a coordinator ended other artists' commands](copying-tokens-ends-clients.md)
- [A count fell after etcd had gone back to before a worker joined](count-falls-for-a-forgotten-worker.md)
- [A cramped farm left a few regions on one copy](cramped-farm-leaves-regions-on-one-copy.md)
- [A worker in a crash loop made frames ten times slower](crash-loop-slows-frames.md)
- [A worker whose link crawls slows every frame](crawling-worker-slows-every-frame.md)
- [An EXR that was cropped to a few texels was refused as cut short](cropped-exr-refused.md)
- [While a standby was cut off from the workers, `verify` and every fetch of an image took over 10 s](cut-standby-delays-every-fetch.md)
- [A standby that was cut off from etcd served a revoked token for ever](cut-standby-takes-revoked-token.md)
- [`dailies.py --spp 4` fails](dailies-key-collides.md)
- [Damage that was found during a scrub did not have the disk verified again](damage-in-mid-scrub.md)
- [A damaged page in the store could stop a job for good](damaged-page-beside-a-sound-one.md)
- [One damaged ray could fail its job as too bright](damaged-ray-fails-job.md)
- [A worker that found a damaged tile left its blobs to the slow patrol](damaged-tile-leaves-blobs-unread.md)
- [A damaged ray could fail its job as a damaged scene](deep-errand-fails-job.md)
- [A shot could ask for more bounces in hair and volumes than credit allows](deep-limits-unchecked.md)
- [A stage was refused for the shutter of its default camera](default-cameras-shutter-is-refused.md)
- [The default lights stayed on with no warning beside a shot's own](default-lights-stay-in-silence.md)
- [A deforming mesh light of 45,000 triangles was refused](deforming-light-refused-for-size.md)
- [Delivered frames filled the queue while the store was down](delivered-frames-fill-the-queue.md)
- [A backup that was removed or refused comes back, and restores without its scenes](discarded-backup-comes-back.md)
- [The doctor said that a coordinator of an earlier version had another key](doctor-blames-old-coordinators-key.md)
- [The doctor blamed a coordinator whose `tokens` were being copied](doctor-during-copy-of-tokens.md)
- [The doctor passed farms that did not work](doctor-passes-broken-farm.md)
- [The doctor passed while an etcd member was dead](doctor-passes-dead-member.md)
- [The doctor passed a farm that answered no command](doctor-passes-stopped-farm.md)
- [`farm down` left a node whose log was beside a client's farm.json](down-spares-a-restarted-node.md)
- [A Draco header of a few bytes took gigabytes](draco-header-eats-memory.md)
- [A worker was called drained though its failing disk had the last copy of a cancelled job's tile](drain-leaves-a-cancelled-tile.md)
- [A worker was called drained while others lacked its blobs](drained-too-soon.md)
- [A drained worker went back to draining again and again](drained-worker-flips.md)
- [A drained worker that was left running stopped all collection](drained-worker-stops-collection.md)
- [An emptied failure domain still counted as full](emptied-domain-still-counts-as-full.md)
- [A scene with no geometry rendered with no word](empty-scene-says-nothing.md)
- [Empty tables took all of a small worker's room for hits](empty-tables-take-the-room-for-hits.md)
- [`ferry explain` blames regions and memory for a bad network](explain-names-the-wrong-limit.md)
- [A studio's type that falls back to a USD shape was refused](fallback-shape-refused.md)
- [`info` and `render` did not take a scene that a farm holds](farm-scene-not-readable.md)
- [The skies and shots of finished sequences refused new sequences for an hour](finished-sequences-refuse-the-next.md)
- [A first pass's senders could swamp a busy receiver](first-pass-swamps-a-receiver.md)
- [New workers repeated their first reads of a small store](first-reads-of-the-store-are-repeated.md)
- [The history checker called every worker absent, now and then](flaky-audit.md)
- [Tests of real farms could fail by chance, in several small ways](flaky-farm-tests.md)
- [The test of a full farm failed now and then](flaky-full-farm-test.md)
- [The test of the last resort failed now and then](flaky-last-resort.md)
- [The test of a resumed push failed now and then](flaky-push-test.md)
- [The test of a harbor that is generated again failed now and then](flaky-regeneration-test.md)
- [A node that a test restarted could find its port in use](flaky-restarts.md)
- [The test of a replaced sky failed now and then](flaky-sky-test.md)
- [A job that came first in line had no room at a small keeper](flood-gets-too-far-ahead.md)
- [An artist who floods a simulated farm now and then gets too much of it](flood-gets-too-much.md)
- [The fold of a light cache grew with the square of its paths](fold-grows-with-the-square.md)
- [Each frame listed its whole folder twice](frame-lists-its-whole-folder.md)
- [Artists could not read the frames in a share of their group](frames-lose-the-shares-group.md)
- [After a worker had frozen a few times, every later loss stopped the frame for half a minute](frozen-worker-teaches-patience.md)
- [A scene on two full disks was said to have one copy](full-disks-are-called-one-copy.md)
- [An etcd member whose disk had been full never returned](full-etcd-disk-never-returns.md)
- [A full farm deleted the scenes that a restored etcd had forgotten](full-farm-drops-forgotten-scenes.md)
- [Going back to d44ac740 fails an accepted job whose shot has a newer key](going-back-fails-a-job-with-new-keys.md)
- [Going back to 289be607 loses a farm's scenes and images once it has used a store](going-back-with-a-store.md)
- [A repeated goodbye brought back a worker that had just been forgotten](goodbye-undoes-forget.md)
- [An OpenVDB file with no grids stopped a sequence](grid-file-with-no-grids.md)
- [A hidden prim's reference to a prim that is gone is an error](hidden-dangling-reference-refused.md)
- [A name such as `/forest[7]` stopped a sequence at the frame that hid it](hidden-groups-of-instances-stop-a-sequence.md)
- [Payloads that only other frames show are walked at every frame](hidden-payloads-slow-the-reading.md)
- [`objects` did not reach a shot's area lights](holdout-misses-area-lights.md)
- [A hot region with a large cut-out is never copied](hot-cut-outs-get-no-copy.md)
- [Controls with nothing to act on are refused](idle-controls-are-refused.md)
- [Each job leaves an empty folder in a folder store for good](image-folders-never-leave-the-store.md)
- [Accepted frames filled the smaller disks](images-fill-small-disks.md)
- [Stored images that clients asked for never made way on the disks](images-in-use-never-make-way.md)
- [A source with very many materials or meshes took a bake past `--memory`](importers-tables-exceed-memory.md)
- [A scene's index was stored past a disk's reserve](index-is-stored-past-the-reserve.md)
- [Installing the package broke running commands, and an etcd member that was waiting](install-breaks-running-programs.md)
- [The lights of instances change their name when the first instance is hidden](instanced-lights-change-their-name.md)
- [A large point instancer took twice `--memory`](instancer-exceeds-memory.md)
- [Of several stuck jobs, only the first said why](job-behind-a-stall-has-no-reason.md)
- [Karma's albedo and Cryptomatte were refused](karma-stock-layers-were-refused.md)
- [Keys that the guide allows stopped a sequence after its first frame](keys-refused-in-mid-sequence.md)
- [A killed leader left frames in its temporary folder](killed-leader-leaves-frames-in-its-temporary-folder.md)
- [Some harmless attributes of other renderers were refused](labels-for-renderers-are-refused.md)
- [`ferry render` passes a `--memory` that has no room for the image, and says nothing](large-frame-passes-memory.md)
- [Small workers refused a scene whose cut-outs kept every texel](large-masks-refused.md)
- [A large order on one simulated worker of 1.2 MB can miss the simulator's bound on time](large-orders-miss-the-time-bound.md)
- [The manual's last resort failed where etcd had a volume of its own](last-resort-needs-a-new-folder.md)
- [A frame was rendered though its folder did not exist](later-frames-folder-is-not-checked.md)
- [A name such as `/forest[7]` is refused at frames whose primvars do not set it apart](later-groups-of-instances-stop-a-sequence.md)
- [`ferry layer` refused every stage that has a shadow catcher](layer-refuses-a-stage-with-a-catcher.md)
- [A bake with the least `--memory` was refused half-way](least-memory-cannot-sort.md)
- [A holdout or a link stops a sequence where its object is hidden](leaving-object-stops-sequence.md)
- [`ferry render` passes its `--memory` for lights, a sky or the denoiser, and refuses some frames that fit](lights-and-denoiser-pass-memory.md)
- [Links kept packets of 2 KB and small windows](links-keep-small-packets.md)
- [In `ferry live`, the last emitter of a group that has a gain cannot be given another group](live-cannot-regroup-a-last-emitter.md)
- [`ferry live` could not save a shot whose folder had been deleted](live-cannot-save-into-a-deleted-folder.md)
- [In `ferry live`, a double click does not reset a blocker's or a door's slider](live-does-not-reset-blockers.md)
- [`ferry live` never got its picture after five minutes asleep or cut off](live-gives-up-after-sleep.md)
- [In `ferry live`, a solo is hidden once Find is cleared](live-hides-a-solo.md)
- [Five slips in the keys and notices of `ferry live`](live-keys-and-notices-slip.md)
- [`ferry live` left its job running if it ended during an election](live-leaves-its-job.md)
- [`ferry live` refuses to save a shot file that was broken and then deleted](live-refuses-to-save-a-deleted-file.md)
- [`ferry live` can write every light of the scene into the shot file](live-saves-every-light.md)
- [An output with a very long name could not be written](long-output-name.md)
- [Long paths were taken for lost, and then slowed the recovery from a real loss](long-paths-are-taken-for-lost.md)
- [After a restart, `status` called sound regions lost](lost-after-restart.md)
- [One lost answer held a command for 40 s, whatever its patience](lost-answer-outlasts-patience.md)
- [A region whose holders were down was given to workers that had only part of it](lost-region-forgets-its-holders.md)
- [A scene that had lost regions could not be baked again on disks that had room for it](lost-scene-needs-its-room-twice.md)
- [Many threads took `ferry render` past a small `--memory`](many-threads-pass-memory.md)
- [A reference to a MaterialX file by a variable expression was an error](materialx-by-an-expression.md)
- [Tokens in a .mtlx file's names are not replaced](materialx-file-tokens-called-missing.md)
- [A .mtlx file's images are not looked for on the search path](materialx-image-on-search-path-missing.md)
- [An asset with a .mtlx sublayer cannot be referred to](materialx-sublayer-of-asset-refused.md)
- [A .mtlx file with a UDIM set that MaterialX had written was refused](mtlx-with-udim-refused.md)
- [The `--memory` that a refusal of `ferry render` named was refused again, or passed](named-memory-is-not-enough.md)
- [Frames below zero are refused, with a message that names nothing](negative-frames-refused.md)
- [In mid-upgrade, a sound source was refused as damaged, and nothing named the versions](new-client-blames-sound-source.md)
- [A stranger's noise was taken for lost rays](noise-is-taken-for-a-loss.md)
- [Requests, tile states and job records carried no version](nothing-carried-a-version.md)
- [With a store, one artist took all the room for tiles](one-artist-fills-a-farm-with-a-store.md)
- [One artist's large shots take all of their room in etcd](one-artist-fills-etcd-with-shots.md)
- [One congested machine set the pace of the whole farm](one-congested-machine-paces-the-farm.md)
- [One very large frame took small workers past their cap](one-frame-passes-the-limit-of-tiles.md)
- [One minute mesh made a prototype of every other](one-speck-anchors-every-mesh.md)
- [An artist's only job could not be superseded](only-try-cannot-be-superseded.md)
- [A farm on a studio's own etcd, or on Slurm's named nodes, never starts](own-etcd-never-leads.md)
- [A push was refused room that its packed regions did not need](packed-scenes-refused-early.md)
- [The page cache decided whether a bake fitted a small `--memory`](page-cache-decides-a-bake.md)
- [The page cannot download a 4K frame with all the layers of its light groups](page-cannot-download-a-full-4k-frame.md)
- [The page's download of a job that was submitted with `--denoise` lacks that layer](page-download-lacks-the-denoised-layer.md)
- [The page dropped one of some quick clicks on two jobs](page-drops-a-click-between-two-jobs.md)
- [The page drops a Pause or a Download that is clicked just after the leader dies](page-drops-clicks-as-the-leader-dies.md)
- [The farm's page stayed on a cancelled try, and hid a failing store](page-falls-behind-the-farm.md)
- [The page loses its layer, zoom, exposure and search when the leader changes](page-loses-its-view-to-a-new-leader.md)
- [The page shows a value under the pointer with too few digits](page-rounds-values-coarsely.md)
- [The pages said nothing when something was amiss](pages-say-nothing.md)
- [A deep stack of panes took a worker over its memory cap](panes-swell-a-turn.md)
- [Some nests of native instances were read very slowly](particular-nests-read-slowly.md)
- [A command waits 28 s longer than its `--patience`](patience-takes-28-s-more.md)
- [One artist's paused frames shut an idle farm](paused-frames-shut-an-idle-farm.md)
- [A job that was paused by request did not say that its regions were lost](paused-job-hides-a-loss.md)
- [pbrt's portal was ignored with no warning](pbrt-portal-ignored-in-silence.md)
- [A print was refused if an object or a material was named `keys`](print-of-keys-is-refused.md)
- [A print with a crop was refused at a smaller resolution](print-with-a-crop-cannot-shrink.md)
- [Each higher priority, and each pause, gave an artist three more frames in the queue](priorities-multiply-a-sequences-frames.md)
- [The kernel probe missed many features, so one picture could mix two kernels](probe-misses-features.md)
- [The program outgrew its share of a small worker's cap](program-outgrows-its-share.md)
- [Proxies for texture pages slowed a farm of three](proxies-slow-three-workers.md)
- [A push failed when its temporary folder was full](push-fails-when-tmpdir-is-full.md)
- [A push gave up while a worker could still reach the store](push-gives-up-while-a-worker-could-store.md)
- [A push can be refused for one nearly full disk](push-is-dealt-to-a-nearly-full-disk.md)
- [One cut-off worker had a sound one quarantined too, and a job paused](quarantine-counts-drained-workers.md)
- [A quick restart has the worker's regions copied](quick-restart-copies-regions.md)
- [A simulated worker of 512 KB had 1% more rays waiting than its budget](rays-pass-their-budget.md)
- [A script with request keys could not be run again once its draft had expired](refinement-key-outlives-draft.md)
- [With a full store, `restore` exits 75 and later replaces a farm that runs](refused-restore-goes-on.md)
- [A farm that moves to a mirror on which a restore was rehearsed takes itself for replaced](rehearsal-poisons-the-mirror.md)
- [An artist's `ferry remove` by a short name could exit 2 for a scene that was hers](removal-by-short-name.md)
- [With no worker up, a removed scene never leaves the store](removed-scene-stays-at-zero-workers.md)
- [The manual's renewal of the certificate stopped coordinators that have `--etcd-user`](renewal-stops-etcd-user.md)
- [`farm up` failed after a secure farm's secrets were renewed or deleted](renewed-secrets-stop-a-local-farm.md)
- [Repairs filled a newcomer's disk](repairs-fill-a-newcomers-disk.md)
- [Repairs took every region to be of the average size](repairs-go-by-the-average-region.md)
- [A list of frames with many repeated ranges was read slowly](repeated-frames-parse-slowly.md)
- [A push of a known scene succeeded with blobs on one disk](repeated-push-one-copy.md)
- [A worker that returned with a smaller disk was filled](replaced-disk-is-filled.md)
- [A farm that had been replaced finished a backup that it had refused](replaced-farm-finishes-a-backup.md)
- [The first restart after a push moves regions](restart-copies-regions.md)
- [A frame that an upgrade started again got a hallmark that no submit matched](restarted-frame-loses-its-recipe.md)
- [A push straight after `restore` exited 75](restore-returns-before-its-workers.md)
- [A restored farm never forgets a dead worker](restored-farm-forgets-no-worker.md)
- [With no bounces, a farm refused shadow rays that went through panes](retraced-ray-refused-at-no-bounces.md)
- [A retry could not find its job once the scene was removed](retry-after-removal.md)
- [Regions were still called lost minutes after a forgotten worker had brought them back](returned-regions-still-called-lost.md)
- [Files were refused for what changes no pixel](right-pictures-are-refused.md)
- [Scenes that take turns on tiny workers waste enough work to miss the simulator's bound on time](rival-scenes-waste-work.md)
- [Some names stopped a sequence at the frame that hid them](roster-lacks-some-names.md)
- [With rotating backups, nothing ever left the store](rotated-backups-keep-everything.md)
- [A bucket with Object Lock takes nothing, and the reason is hidden](s3-object-lock-unexplained.md)
- [A single 503 or 500 from S3 fails `backup`, `backup --list` and `restore`](s3-one-slowdown-fails-backup.md)
- [`./run sanitize all` failed for reasons of the tests' own](sanitize-all-never-finished.md)
- [Two tests held a sanitized build to a worker's memory cap](sanitized-build-held-to-the-cap.md)
- [A scene's id depended on its stage's folder](scene-id-depends-on-folder.md)
- [A second sun broke a shot that `ferry live` had saved](second-sun-breaks-a-shot.md)
- [`submit --frames` refused a folder that had been baked again](sequence-of-a-folder-refused.md)
- [Workers that shared a volume refused an artist's large texture](shared-volume-refuses-a-texture.md)
- [A copy of an image that was cut short on a disk had a sound submit refused for good](short-copy-refuses-submit.md)
- [Large shots took more memory than was set aside](shots-take-more-than-is-set-aside.md)
- [A farm that was short of room forgot shares and priorities](shrunken-farm-forgets-shares.md)
- [Some of the simulator's faults had been switched off, and some of its checks excused](simulator-checks-narrowed.md)
- [Scenes' skies filled a small disk](skies-fill-a-small-disk.md)
- [One machine's slow disk held up every frame](slow-disk-holds-up-every-frame.md)
- [One machine's slow link held up every frame](slow-link-holds-up-every-frame.md)
- [A worker that was only slow to load a job got none of its work afterwards](slow-loader-stays-sidelined.md)
- [A slow store let a replaced farm take an order](slow-store-lets-a-replaced-farm-take-an-order.md)
- [A Slurm job ended if one of its first tasks was lost at the start](slurm-job-ends-if-a-task-is-lost-at-its-start.md)
- [One small disk made a full farm refuse a push for good](small-disk-makes-a-full-farm-exit-2.md)
- [Two sound volumes were refused](sound-fields-refused.md)
- [A shot with 24.0, and a pbrt file with old Mac line ends, were refused](sound-text-refused.md)
- [Two racks that cannot reach each other swap the lead for as long as that lasts](split-racks-swap-the-lead-for-ever.md)
- [A small home sheds the same paths for ever](split-samples-leave-no-room.md)
- [A worker that woke from a pause said that its disk still hung](stale-disk-wait-after-a-pause.md)
- [A push that fitted was refused for the room that its own source had just given back](stale-room-refuses-a-push.md)
- [A standby probed a silent leader a tick late](standby-probes-a-tick-late.md)
- [A job that is stopped more often than its longest path takes gets no further](stops-outrun-long-paths.md)
- [Smoke was refused for a fast voxel that carried none of it](stray-speed-is-refused.md)
- [A light that is stretched at some frames cannot be aimed or resized by a shot](stretched-light-changes-its-type.md)
- [A pbrt camera's stretch was dropped in silence](stretched-pbrt-camera.md)
- [A USD spot that is stretched at some frames refuses a spot's keys there](stretched-spot-changes-its-type.md)
- [A submit was refused just before a lagging machine was called back](submit-is-refused-before-a-machine-is-called-back.md)
- [`ferry submit FILE` refused a camera that stood at zero or above it](submit-refuses-sound-shot.md)
- [A plain submit took a name that was pushed with layers](submit-takes-a-name-pushed-with-layers.md)
- [A submit waits for a frozen worker](submit-waits-for-a-frozen-worker.md)
- [While the store is down, the next try cancels a frame that was delivered](supersede-cancels-a-delivered-frame.md)
- [`--supersede` cancelled the job of another shot file](supersede-cancels-other-shot.md)
- [A full queue refused `--supersede`](supersede-refused-by-full-queue.md)
- [Displaced points that swell were refused as geometry](swelling-points-refused.md)
- [Taking back records undid a drain, if a worker's number had been given out again](take-back-undoes-drain.md)
- [Four tests of `ferry live` could fail on a busy machine](tests-double-click-depends-on-timing.md)
- [The copies of tiles that a repair leaves behind stay until their job expires](third-copies-of-tiles-stay.md)
- [With `--copies 3`, a frame could exit 75 for good](third-copy-refuses-a-frame-for-good.md)
- [A removal between its push and its job made `ferry submit FILE` exit 2](tidy-defeats-submit.md)
- [Many jobs on a tight farm of tiny workers shed half their work, and show no progress for minutes](tight-farm-sheds-its-work.md)
- [Reads of tiles were bounded by their number, and not their bytes](tile-reads-too-big.md)
- [Frames filled the disk of a worker that had less room than the others](tiles-fill-the-small-disk.md)
- [A thousand workers' trial writes kept a shared disk so slow that the leader lost etcd](trial-writes-starve-etcd.md)
- [A new leader gave a worker's name to its twin](twin-takes-a-name-at-an-election.md)
- [Workers that shared a name deposed the leader every six seconds, and nothing said why](twin-workers-depose-leaders.md)
- [Two frames took the whole farm](two-frames-take-the-farm.md)
- [An image could expire early after records had been taken back](two-jobs-share-an-ending.md)
- [A sound text PLY file with no final newline was refused](unended-ply-refused.md)
- [A shot that named no object of its scene was acknowledged, and then failed](unknown-object-is-acknowledged.md)
- [A render pass that nobody named refused its stage](unnamed-render-pass-was-refused.md)
- [A glTF animation that was left out was refused as `motion`](unplayed-gltf-animation-is-refused.md)
- [A source that could not be pushed blocked Save](unpushed-source-blocks-save.md)
- [A shape that no ray sees is refused for its material](unseen-shapes-are-refused.md)
- [A viewer could not fetch a Cryptomatte that was too wide for a band](viewer-cannot-fetch-wide-cryptomatte.md)
- [`ferry render` passes `--memory` with a volume that is larger than that](volume-passes-memory.md)
- [`--vouch` by root said that it had worked, and the farm stayed down](vouch-as-root-does-nothing.md)
- [A worker that slowed down kept a weight between its two speeds](weight-keeps-a-mixed-measurement.md)
- [A farm that held a city refused it once it was wide](wide-city-does-not-divide.md)
- [Hundreds of workers could swamp a small store](workers-swamp-a-small-store.md)
- [The leader passed its memory while it wrote files, and one artist's PNGs held up everybody's](writers-pass-the-leaders-memory.md)
- [Writing the image took `ferry render` past its `--memory`](writing-passes-memory.md)
- [Coordinators that were given the wrong etcd had the workers delete every image](wrong-etcd-deletes-images.md)

## Looked into, and not bugs

- [Blender's USD export without MaterialX has no glass](blender-glass-without-materialx.md)
- [A farm cannot move back to a location that was emptied](emptied-former-store-is-never-marked.md)
- [A first camera that is in an instance is passed over](instanced-camera-is-passed-over.md)
- [A farm that is down to one worker finishes jobs on one copy](lone-worker-keeps-one-copy.md)
- [A print with no checksums holds an animated camera still](print-with-no-checksums-holds.md)
- [An emitter that is not sampled can be hidden by a surface that lies in it](unsampled-emitter-in-a-surface.md)

<!-- The end of what it writes. -->
