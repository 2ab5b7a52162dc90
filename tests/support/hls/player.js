// Plays `url` with hls.js, or with the browser's own player, and records each picture in `window.playback`.
function startPlayer(url, usesHlsJs) {
  const video = document.body.appendChild(document.createElement("video"));
  const startMs = performance.now();
  // A picture has its time in seconds since the start, its media time and its width.
  const playback = (window.playback = { pictures: [], errors: [], fatalErrors: [], widths: [], video });
  const getTimeS = () => (performance.now() - startMs) / 1000;
  const recordPicture = (_, { mediaTime, width }) => {
    playback.pictures.push([getTimeS(), mediaTime, width]);
    video.requestVideoFrameCallback(recordPicture);
  };
  playback.getTimeS = getTimeS;
  video.requestVideoFrameCallback(recordPicture);
  video.onloadedmetadata = video.onresize = () => playback.widths.push(video.videoWidth);
  video.muted = true;
  video.onerror = () => playback.fatalErrors.push(video.error.message);
  if (usesHlsJs) {
    Object.defineProperty(navigator, "onLine", { value: true }); // With only loopback, hls.js would wait for a network.
    const hls = (playback.hls = new Hls());
    hls.on(Hls.Events.ERROR, (_, error) => {
      const status = error.response?.code ?? "";
      (error.fatal ? playback.fatalErrors : playback.errors).push(`${getTimeS().toFixed(1)} s: ${error.details} ${status}`);
    });
    hls.loadSource(url);
    hls.attachMedia(video);
  } else {
    video.src = url;
  }
  video.play().catch(() => {}); // A failure also sets `video.error`.
}
