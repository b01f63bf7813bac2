"""Asks what to lend, shows what the worker does, and pauses it. Closing it leaves the worker running."""

import math
import time
import tkinter as tk
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from tkinter import ttk

from shoal.cli.desktop import choices, keeper
from shoal.cli.traffic_cap import NO_CAP, SUGGESTED
from shoal.cli.worker_controls import status_rows
from shoal.errors import BadInput
from shoal.worker import control

REFRESH_MS, WIDTH = 1000, 520
FIRST = choices.Choices("", "2GB", SUGGESTED)
QUESTIONS = "The cluster's link", "Memory and disk to lend", f"Most traffic a month, or {NO_CAP}"


def describe(folder: Path) -> str:
    try:
        obstacle = keeper.obstacle(folder)
        if not (obstacle or choices.load(folder)):
            return "Paste the link that the cluster's operator gave you. Lending then starts at each login."
        status = control.ask(folder)
    except (BadInput, OSError) as error:
        return str(error)
    if not status:
        return obstacle or f"The worker is starting.\n{keeper.last_words(folder)}"
    rows = (f"{label}: {text}" for label, text in status_rows(status).items())
    return "\n".join([obstacle, *rows]).strip()


class Window(ttk.Frame):
    def __init__(self, root: tk.Tk, folder: Path) -> None:
        super().__init__(root, padding=16)
        self._folder, self._asker = folder, ThreadPoolExecutor(1)
        chosen = choices.load(folder) or FIRST
        self._answers = [
            tk.StringVar(self, each) for each in (chosen.link, chosen.budget, chosen.monthly_traffic)
        ]
        self._gpu = tk.BooleanVar(self, chosen.gpu)
        for row, (question, answer) in enumerate(zip(QUESTIONS, self._answers, strict=True)):
            ttk.Label(self, text=question).grid(row=row, column=0, sticky="w", padx=(0, 12))
            ttk.Entry(self, textvariable=answer, width=48).grid(row=row, column=1, pady=2)
        gpu = "Lend the GPU, if it is quicker (experimental)"
        ttk.Checkbutton(self, text=gpu, variable=self._gpu).grid(column=1, sticky="w")
        buttons = ttk.Frame(self)
        buttons.grid(columnspan=2, sticky="w", pady=12)
        for text, act in (
            ("Save and lend", self._save),
            ("Pause for 2 hours", lambda: control.write_pause(folder, time.time() + 7200)),
            ("Pause", lambda: control.write_pause(folder, math.inf)),
            ("Resume", lambda: control.end_pause(folder)),
        ):
            ttk.Button(buttons, text=text, command=act).pack(side="left", padx=(0, 6))
        self._complaint = ttk.Label(self, foreground="firebrick", wraplength=WIDTH)
        self._state = ttk.Label(self, wraplength=WIDTH)
        for label in (self._complaint, self._state):
            label.grid(columnspan=2, sticky="w")
        root.report_callback_exception = lambda _, error, __: self._complaint.configure(text=str(error))
        root.bind("<Return>", lambda _: self._save())
        self.pack()
        self._refresh(self._asker.submit(describe, folder))

    def _save(self) -> None:
        link, budget, cap = (answer.get().strip() for answer in self._answers)
        note = keeper.put_in_force(self._folder, choices.Choices(link, budget, cap, self._gpu.get()))
        self._complaint.configure(text=note)

    def _refresh(self, asked: "Future[str]") -> None:
        if asked.done():
            self._state.configure(text=asked.result())
            asked = self._asker.submit(describe, self._folder)
        self.after(REFRESH_MS, self._refresh, asked)


def show(folder: Path) -> None:
    root = tk.Tk()
    root.title("Shoal")
    root.resizable(False, False)
    Window(root, folder)
    root.mainloop()
